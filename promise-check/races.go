// Writes that many servers race with on one key. Each leaves a mark of its own, so that no write in doubt can excuse one
// that is lost or applied twice.
package main

import (
	"bytes"
	"fmt"
	"sync"
	"time"
)

const (
	digitBits  = 3
	digits     = 20
	tokenBytes = 8
)

// A hot key, for a second or two.
type contest struct {
	sync.Mutex
	key     string
	inHash  bool
	from    int64
	digit   [digits]int64 // of a dial: each client's, as its answers have left it
	doubted [digits]bool
	tokens  map[string]*Op // of a ledger
}

type contests struct {
	sync.Mutex
	all []*contest
}

var dials, ledgers contests

func (cs *contests) current(name string) *contest {
	cs.Lock()
	defer cs.Unlock()
	if n := len(cs.all); n == 0 || now() > cs.all[n-1].from+2e9 {
		cs.all = append(cs.all, &contest{key: fmt.Sprint(name, n), inHash: n%3 == 2 && !sc.library && !sc.halfLibrary, from: now(), tokens: map[string]*Op{}})
	}
	return cs.all[len(cs.all)-1]
}

// Whether every digit of a dial is 0 or 1, and that of `client` is `own`.
func dialShows(value int64, client int, own int64) bool {
	var ones int64
	for i := 0; i < digits; i++ {
		ones |= 1 << (i * digitBits)
	}
	return value&^ones == 0 && value>>(client*digitBits)&1 == own
}

// Each client turns one octal digit of a counter up and down in turn. After a write in doubt it waits for the next counter.
func (c *Client) turnDial() {
	dial := dials.current("dial")
	if dial.doubted[c.id] {
		return
	}
	next := 1 - dial.digit[c.id]
	by := (next - dial.digit[c.id]) << (c.id * digitBits)
	words := []any{"INCRBY", dial.key, by}
	if dial.inHash {
		words = []any{"HINCRBY", dial.key, "f", by}
	}
	if replies := c.exchange(words); replies == nil {
		return
	} else if err := account(replies[0]); inDoubt(err) {
		dial.doubted[c.id] = true
	} else if err == "" {
		dial.digit[c.id] = next
		dial.doubted[c.id] = !expect(51, dialShows(number(replies[0]), c.id, next), "an increment is lost or doubled, or stands though it was refused",
			"%s is %o, and digit %d should be %d", dial.key, replies[0], c.id, next)
	}
}

// Each APPEND says where its token ends.
func (c *Client) signLedger() {
	ledger, token := ledgers.current("ledger"), fmt.Sprintf("%0*x", tokenBytes, lastID.Add(1))
	if replies := c.exchange([]any{"APPEND", ledger.key, token}); replies != nil {
		o := &Op{Cmd: "append", Key: ledger.key, Client: c.id, Gateway: c.gateway, Err: account(replies[0]), N: number(replies[0])}
		ledger.Lock()
		defer ledger.Unlock()
		ledger.tokens[token] = o
	}
}

func isSignedRight(text []byte, token string, o *Op) bool {
	var ends []int64
	for at := 0; at+tokenBytes <= len(text); at += tokenBytes {
		if bytes.HasPrefix(text[at:], []byte(token)) {
			ends = append(ends, int64(at+tokenBytes))
		}
	}
	if o.Err == "" {
		return len(ends) == 1 && ends[0] == o.N
	}
	return len(ends) == 0 || len(ends) == 1 && o.unknown()
}

func auditRaces() {
	for _, dial := range dials.all {
		words := []any{"GET", dial.key}
		if dial.inHash {
			words = []any{"HGET", dial.key, "f"}
		}
		value := number(askUntilAnswered(words...))
		for client, own := range dial.digit {
			holds := dialShows(value, client, own) || dial.doubted[client] && dialShows(value, client, 1-own)
			expect(51, holds, "an increment is lost or doubled, or stands though it was refused", "%s ends as %o, and digit %d should be %d", dial.key, value, client, own)
		}
	}
	for _, ledger := range ledgers.all {
		text, _ := askUntilAnswered("GET", ledger.key).([]byte)
		for token, o := range ledger.tokens {
			expect(51, isSignedRight(text, token, o), "an APPEND is lost, doubled or out of place, or stands though it was refused", "%s: %v", token, o)
		}
	}
}

func racesAreJudgedRight() bool {
	text, done, doubtful, refused := []byte("0000000a0000000b0000000b"), &Op{N: 8}, &Op{Err: "UNKNOWN"}, &Op{Err: "UNAVAILABLE"}
	return dialShows(0o101, 2, 1) && !dialShows(0o101, 1, 1) && !dialShows(0o102, 2, 1) && !dialShows(0o100-1, 1, 1) &&
		isSignedRight(text, "0000000a", done) && isSignedRight(text, "0000000c", doubtful) &&
		!isSignedRight(text, "0000000b", doubtful) && !isSignedRight(text, "0000000a", refused) && !isSignedRight(text, "0000000c", done)
}

// The dials have clients of their own, so that slower calls do not thin their race out.
func (c *Client) race() {
	if c.id < digits {
		c.turnDial()
		return
	}
	switch way := c.one("ledger storm tally register register"); {
	case way == "storm" || way == "tally":
		workloads[way](c)
	case way == "ledger" && !sc.library:
		c.signLedger()
	default:
		o := c.onRegister(&registers[0])
		c.do(o)
		registers[0].note(o)
	}
}

// Round trips that are long enough for writes to meet.
func farBoxes(dice) { rule{nil, nil, true, true, "delay", time.Millisecond}.impose() }

func init() {
	workloads["race"] = (*Client).race
	faults["pick-off"] = func(d dice) { // one gateway after another, while the rest race on
		for i := 0; i < 12; i++ {
			n := d.shuffled("gateway")[0]
			back := []func() func(){
				func() func() { n.kill(nil); return n.start },
				func() func() { n.freeze(); return n.resume },
				rule{nil, n, true, false, "hold", 0}.impose,
				rule{nil, n, false, true, "hold", 0}.impose,
			}[d.Intn(4)]()
			d.pause(5, 10<<d.Intn(8))
			back()
			d.pause(0, 200)
		}
	}
}
