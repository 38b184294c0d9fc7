// Increments, deletes and new deadlines race for one counter, and everything else that can touch a key meddles with the dials.
package main

import (
	"fmt"
	"sync"
)

// A counter for 0.3 s. Each of its lives counts 1, 2, 3 and so on, and ends with a delete that finds it.
type harvest struct {
	key                  string
	from                 int64
	isLimiter, isUnsure  bool          // in place of deletes, whoever gets 1 gives it 30 ms; and that, or an increment, has failed
	given                map[int64]int // how often an increment has answered each number
	deleted              int
	addsInDoubt, inDoubt int // increments; and deletes
}

var harvests struct {
	sync.Mutex
	all []*harvest
}

func (c *Client) reap() {
	harvests.Lock()
	if n := len(harvests.all); n == 0 || now() > harvests.all[n-1].from+3e8 {
		harvests.all = append(harvests.all, &harvest{key: fmt.Sprintf("{harvest%d}%d", n/4, n), from: now(), isLimiter: n%3 == 0, given: map[int64]int{}})
	}
	h := harvests.all[len(harvests.all)-1]
	harvests.Unlock()
	words := []any{c.one("INCR INCR INCR INCR DEL PEXPIRE"), h.key}
	if h.isLimiter {
		words[0] = "INCR"
	} else if words[0] == "PEXPIRE" {
		words = append(words, 3600000+c.rng.Intn(1000))
	}
	for _, reply := range c.exchange(words) {
		err := account(reply)
		harvests.Lock()
		switch {
		case words[0] == "INCR" && err == "":
			h.given[number(reply)]++
		case words[0] == "INCR" && inDoubt(err):
			h.addsInDoubt++
			h.isUnsure = true
		case words[0] == "DEL" && err == "":
			h.deleted += int(number(reply))
		case words[0] == "DEL" && inDoubt(err):
			h.inDoubt++
		}
		harvests.Unlock()
		if h.isLimiter && err == "" && number(reply) == 1 {
			replies := c.exchange([]any{"PEXPIRE", h.key, 30})
			isSet := replies != nil && account(replies[0]) == "" && expect(51, number(replies[0]) == 1, "a counter without a deadline is gone", "%s", h.key)
			harvests.Lock()
			h.inDoubt++
			h.isUnsure = h.isUnsure || !isSet
			harvests.Unlock()
		}
	}
}

// The tag of the present counter gets so many keys that it overflows.
func (c *Client) crowdTag() {
	harvests.Lock()
	words, tag := []any{"MSET"}, (len(harvests.all)-1)/4
	harvests.Unlock()
	for i := 0; i < 100; i++ {
		words = append(words, fmt.Sprintf("{harvest%d}crowd%d", tag, c.rng.Intn(600)), 1)
	}
	for _, reply := range c.exchange(words) {
		account(reply)
	}
	sleep(c.rng.Intn(500))
}

// Whether some lives explain the answers, and the number `last` that is left.
func (h *harvest) addsUp(last int64) bool {
	top, left := last, 0
	if last > 0 {
		left = 1
	}
	for n := range h.given {
		top = larger(top, n)
	}
	lives, unanswered := 0, 0 // at least so many have come as far as n
	for n := top; n >= 1; n-- {
		if h.given[n] > lives {
			lives = h.given[n]
		}
		if n <= last && lives == 0 {
			lives = 1
		}
		if n == 1 && h.deleted+left > lives {
			lives = h.deleted + left
		}
		unanswered += lives - h.given[n]
	}
	if top == 0 {
		unanswered = h.deleted
	}
	return unanswered <= h.addsInDoubt && lives <= h.deleted+h.inDoubt+left && h.given[0] == 0
}

func auditHarvests() {
	for _, h := range harvests.all {
		last := number(askUntilAnswered("GET", h.key))
		expect(51, !h.isLimiter || h.isUnsure || last == 0, "a racing increment has taken a deadline away", "%+v ends as %d", *h, last)
		expect(51, h.addsUp(last), "racing increments and deletes do not add up", "%+v ends as %d", *h, last)
	}
}

func harvestsAreJudgedRight() bool {
	is := func(deleted, doubts int, last int64, given map[int64]int) bool {
		return (&harvest{given: given, deleted: deleted, addsInDoubt: doubts}).addsUp(last)
	}
	return is(1, 0, 1, map[int64]int{1: 2, 2: 1}) && is(0, 1, 3, map[int64]int{1: 1, 3: 1}) &&
		!is(0, 0, 1, map[int64]int{1: 2}) && !is(2, 0, 0, map[int64]int{1: 1}) && !is(0, 0, 3, map[int64]int{1: 1, 3: 1}) && !is(0, 0, 2, map[int64]int{1: 1})
}

// Writes that leave a dial's number as it is.
func (c *Client) meddle() {
	dial := dials.current("dial")
	add, other := []any{"INCRBY", dial.key, 0}, fmt.Sprint("beside", c.rng.Intn(50))
	if dial.inHash {
		add = []any{"HINCRBY", dial.key, "f", 0}
	}
	ways := [][][]any{{{"PEXPIRE", dial.key, 3600000}}, {{"SET", "{" + dial.key + "}" + other, 1}}, {{"DEL", "{" + dial.key + "}" + other}}}
	if !isLibrary(c.gateway) {
		batch := [][]any{add}
		for i := 0; i < 14; i++ {
			batch = append(batch, []any{"INCR", fmt.Sprint(other, "-", i)})
		}
		c.rng.Shuffle(len(batch), func(i, j int) { batch[i], batch[j] = batch[j], batch[i] })
		ways = append(ways, batch, [][]any{{"PERSIST", dial.key}}, [][]any{{"MULTI"}, add, {"INCR", other}, {"EXEC"}},
			[][]any{{"MULTI"}, {"COPY", dial.key, dial.key + "copy", "REPLACE"}, {"COPY", dial.key + "copy", dial.key, "REPLACE"}, {"EXEC"}})
	}
	for _, reply := range c.exchange(ways[c.rng.Intn(len(ways))]...) {
		if shown(reply) != "EXECABORT" {
			account(reply)
		}
	}
	sleep(c.rng.Intn(60))
}

func (c *Client) scramble() {
	switch {
	case c.id < digits:
		c.turnDial()
	case c.id < digits+4:
		c.meddle()
	case c.id < digits+6:
		c.crowdTag()
	case c.id < digits+7:
		c.grow()
	default:
		c.reap()
	}
}

func cutOften(d dice) {
	ppool(20000, "backup", *dataDir+"/backups")
	d.pause(100, 1500)
}

func init() { workloads["scramble"] = (*Client).scramble }
