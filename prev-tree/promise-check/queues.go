// Jobs that are taken by blocking pops and by a consumer group. There are more takers than jobs, so most takers wait.
package main

import "sync"

type jobs struct {
	sync.Mutex
	keeps  bool             // a job that was taken stays on record in the pool, so no pop in doubt can hide a loss
	pushed map[int64]string // with the push's error
	given  []int64
	doubts int // pops that may have taken a job
}

var queues = map[string]*jobs{"popped": {}, "ranked": {}, "moved": {keeps: true}, "stream": {keeps: true}}

func (c *Client) produce() {
	name, id := c.one("popped ranked moved stream"), int64(lastKey.Add(1))
	commands := [][]any{map[string][]any{
		"popped": {"RPUSH", c.one("popped popped2"), id}, "ranked": {"ZADD", name, id, id}, "moved": {"RPUSH", name, id}, "stream": {"XADD", name, "*", "job", id},
	}[name]}
	if c.rng.Intn(4) == 0 {
		commands = [][]any{{"MULTI"}, commands[0], {"INCR", "produced"}, {"EXEC"}}
	}
	if replies := c.exchange(commands...); replies != nil {
		q, err := queues[name], account(replies[len(replies)-1])
		q.Lock()
		defer q.Unlock()
		q.pushed[id] = err
	}
}

// The jobs in a reply to XREADGROUP, and the id of the last entry.
func entries(reply any) (found []int64, last any) {
	if streams, is := reply.([]any); is {
		for _, entry := range streams[0].([]any)[1].([]any) {
			found, last = append(found, number(entry.([]any)[1].([]any)[1])), entry.([]any)[0]
		}
	}
	return
}

func (c *Client) consume() {
	name, ms := c.one("popped ranked moved stream"), 1+c.rng.Intn(1<<c.rng.Intn(9))
	seconds := float64(ms) / 1000
	replies := c.exchange(map[string][]any{
		"popped": {"BLPOP", "popped", "popped2", seconds}, "ranked": {"BZPOPMIN", name, seconds}, "moved": {"BLMOVE", name, sink(name), "LEFT", "RIGHT", seconds},
		"stream": {"XREADGROUP", "GROUP", "crew", c.id, "COUNT", 1 + c.rng.Intn(3), "BLOCK", ms, "STREAMS", name, ">"},
	}[name])
	if replies == nil {
		return
	}
	q, reply, err := queues[name], replies[0], account(replies[0])
	q.Lock()
	defer q.Unlock()
	switch {
	case inDoubt(err):
		q.doubts++
	case err != "" || reply == nil:
	case name == "stream":
		found, _ := entries(reply)
		q.given = append(q.given, found...)
	case name == "moved":
		q.given = append(q.given, number(reply))
	default:
		q.given = append(q.given, number(reply.([]any)[1]))
	}
}

func openQueues(dice) {
	for _, q := range queues {
		q.pushed = map[int64]string{}
	}
	askUntilAnswered("XGROUP", "CREATE", "stream", "crew", "$", "MKSTREAM")
}

func auditQueues() {
	held := map[string][]int64{}
	for _, part := range [][3]string{{"popped", "LRANGE", "popped"}, {"popped", "LRANGE", "popped2"}, {"ranked", "ZRANGE", "ranked"}, {"moved", "LRANGE", "moved"}, {"moved", "LRANGE", sink("moved")}} {
		for _, job := range inPages(part[1], part[2]) {
			held[part[0]] = append(held[part[0]], number(job))
		}
	}
	for askUntilAnswered("XREADGROUP", "GROUP", "crew", 0, "COUNT", 500, "STREAMS", "stream", ">") != nil {
	}
	for consumer := 0; consumer < sc.clients; consumer++ {
		for from := any("0"); from != nil; {
			var pending []int64
			pending, from = entries(askUntilAnswered("XREADGROUP", "GROUP", "crew", consumer, "COUNT", 500, "STREAMS", "stream", from))
			held["stream"] = append(held["stream"], pending...)
		}
	}
	for _, name := range sorted(queues) {
		q, promise := queues[name], map[bool]int{false: 46, true: 47}[name == "stream"]
		what, job := q.judge(held[name])
		checked(promise, len(q.pushed))
		expect(promise, what == "", what, "%s: job %d", name, job)
		if note("%s: %d pushes, %d jobs given, %d pops in doubt", name, len(q.pushed), len(q.given), q.doubts); len(q.given) == 0 {
			trouble("no job was given")
		}
	}
}

// What is wrong, if anything. `held` is what the pool has at the end.
func (q *jobs) judge(held []int64) (what string, job int64) {
	given, kept := map[int64]bool{}, map[int64]bool{}
	for i, id := range append(append([]int64{}, q.given...), held...) {
		if err, sent := q.pushed[id]; !sent || err != "" && !inDoubt(err) {
			return "a job is there whose push was refused, or never sent", id
		} else if kept[id] || given[id] && (i < len(q.given) || !q.keeps) {
			return "a job is doubled", id
		}
		given[id], kept[id] = given[id] || i < len(q.given), i >= len(q.given)
	}
	mayBeGone := q.doubts
	for id, err := range q.pushed {
		if q.keeps && !kept[id] && (err == "" || given[id]) {
			return "a job is lost", id
		} else if err == "" && !kept[id] && !given[id] {
			if mayBeGone--; mayBeGone < 0 {
				return "a job is lost", id
			}
		}
	}
	return
}

func queuesAreJudgedRight() bool {
	sound := func(keeps bool, given []int64, held ...int64) bool {
		what, _ := (&jobs{keeps: keeps, pushed: map[int64]string{1: "", 2: "", 3: "OOM", 4: "LOST"}, given: given}).judge(held)
		return what == ""
	}
	one := []int64{1}
	return sound(false, one, 2) && sound(false, one, 2, 4) && sound(true, one, 1, 2) &&
		!sound(false, one) && !sound(false, one, 1, 2) && !sound(false, one, 2, 3) && !sound(true, one, 2) && !sound(true, []int64{1, 1}, 1, 2)
}
