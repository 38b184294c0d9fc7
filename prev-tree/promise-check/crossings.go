// Pipelines that cross: each client writes keys of its own and reads its neighbours'. One order of all their calls must explain every answer.
package main

import (
	"fmt"
	"sync/atomic"
)

var editions [64]atomic.Int64 // a client takes new keys after a write in doubt

func (c *Client) crossing() {
	key := func(owner int) string { return fmt.Sprint("o", owner, "-", editions[owner].Load(), "-", c.rng.Intn(3)) }
	ops := make([]*Op, 2+c.rng.Intn(1<<(1+c.rng.Intn(4))))
	for i := range ops {
		if ops[i] = get(key(c.id/3*3 + c.rng.Intn(3))); c.rng.Intn(2) == 0 {
			ops[i] = set(key(c.id))
		}
	}
	if !c.do(ops...) || c.rng.Intn(50) == 0 {
		editions[c.id].Add(1)
	}
}

// A call that would have to come before itself, or after such a one. Nil if there is none. Each log is one client's, in the order sent.
func outOfOrder(logs [][]*Op) *Op {
	after, waits := map[*Op][]*Op{}, map[*Op]int{}
	precedes := func(a, b *Op) {
		if a != nil && b != nil {
			after[a] = append(after[a], b)
			waits[b]++
		}
	}
	type state struct {
		key string
		id  uint64
	}
	var calls []*Op
	madeBy, endedBy, unended := map[state]*Op{}, map[state]*Op{}, map[string][]uint64{}
	for _, log := range logs {
		var last *Op
		for _, o := range log {
			if o.Key[0] != 'o' || o.refused() {
				continue
			}
			if precedes(last, o); o.Err == "" {
				last = o
			}
			if calls = append(calls, o); o.Cmd != "set" {
				continue
			}
			if madeBy[state{o.Key, o.New[0]}] = o; unended[o.Key] == nil {
				unended[o.Key] = []uint64{0}
			}
			if o.Err == "" {
				for _, id := range unended[o.Key] {
					endedBy[state{o.Key, id}] = o
				}
				unended[o.Key] = nil
			}
			unended[o.Key] = append(unended[o.Key], o.New[0])
		}
	}
	for _, o := range calls {
		if seen := (state{o.Key, o.Got[0]}); o.Cmd == "get" && o.Err == "" {
			precedes(madeBy[seen], o)
			precedes(o, endedBy[seen])
		}
	}
	var ready []*Op
	for _, o := range calls {
		if waits[o] == 0 {
			ready = append(ready, o)
		}
	}
	for ; len(ready) > 0; ready = ready[1:] {
		for _, o := range after[ready[0]] {
			if waits[o]--; waits[o] == 0 {
				ready = append(ready, o)
			}
		}
	}
	var first *Op
	for _, o := range calls {
		if waits[o] > 0 && (first == nil || o.Ret < first.Ret) {
			first = o
		}
	}
	return first
}

func auditCrossings() {
	var logs [][]*Op
	for _, c := range clients.all {
		logs = append(logs, c.log)
	}
	o := outOfOrder(logs)
	expect(17, o == nil, "no one order explains the pipelines", "%v", o)
}

// Two clients each write and then read the other's key. One may miss the other's write, but not both.
func crossingsAreJudgedRight() bool {
	logs := func(seen uint64) [][]*Op {
		return [][]*Op{
			{{Cmd: "set", Key: "oa", New: ids{1}}, {Cmd: "get", Key: "ob"}},
			{{Cmd: "set", Key: "ob", New: ids{2}}, {Cmd: "get", Key: "oa", Got: ids{seen}}},
		}
	}
	return outOfOrder(logs(1)) == nil && outOfOrder(logs(0)) != nil
}
