// Large collections. Each member of a sorted set (y) or field of a large hash (u) is a register with a history of its own.
// A list (l) is judged as a whole, against what it holds at the end.
package main

import (
	"bytes"
	"fmt"
	"sort"
	"strconv"
	"strings"
)

const (
	collections = "list:10 member:10 cold:2 bank:1"
	preloaded   = 20000 // elements of each collection
	journal     = "l0"  // only grows
	queue       = "l1"  // is popped
)

// The elements of the last two move on to a second list, under the same tag or under another. So no pop in doubt can hide a loss.
var lists = []string{journal, queue, "l2{l}", "l3"}

func sink(list string) string { return list + ":done" }

func padded(name string) string { return fmt.Sprintf("%-40s", name) }

func (o *Op) inCollection() bool { return strings.Contains("luy", o.Key[:1]) }

func (o *Op) collectionCommand() []any {
	name, member := o.Key[:1], padded(o.Key)
	either := func(inSortedSet, inHash []any) []any {
		if name == "y" {
			return inSortedSet
		}
		return inHash
	}
	switch o.Cmd {
	case "get":
		return either([]any{"ZSCORE", name, member}, []any{"HGET", name, member})
	case "hset":
		return either([]any{"ZADD", name, o.New[0], member}, []any{"HSET", name, member, value(o.Key, o.New[0])})
	case "nx":
		return either([]any{"ZADD", name, "NX", o.New[0], member}, []any{"HSETNX", name, member, value(o.Key, o.New[0])})
	case "del":
		return either([]any{"ZREM", name, member}, []any{"HDEL", name, member})
	case "pop":
		return []any{"LPOP", o.Key, o.Amount}
	case "move":
		return []any{"LMOVE", o.Key, sink(o.Key), "LEFT", "RIGHT"}
	case "tail":
		return []any{"LRANGE", o.Key, -int(o.Amount), -1}
	}
	words := []any{"RPUSH", o.Key}
	for _, id := range o.Items {
		words = append(words, value(o.Key, id))
	}
	return words
}

func elements(list string, reply any) (found []uint64) {
	all, many := reply.([]any)
	if !many && reply != nil {
		all = []any{reply}
	}
	for _, element := range all {
		o := get(list)
		o.identify(0, element)
		found = append(found, o.Got[0])
	}
	return
}

func push(list string, count int) *Op {
	o := &Op{Cmd: "push", Key: list}
	for ; count > 0; count-- {
		o.Items = append(o.Items, fresh(0))
	}
	return o
}

func (c *Client) list() {
	list := lists[c.rng.Intn(len(lists))]
	ops := make([]*Op, 1+c.rng.Intn(2)*c.rng.Intn(4))
	for i := range ops {
		switch {
		case c.rng.Intn(2) == 0:
			ops[i] = push(list, 1+c.rng.Intn(1<<c.rng.Intn(6)))
		case list == journal:
			ops[i] = &Op{Cmd: "tail", Key: list, Amount: uint64(1 + c.rng.Intn(1<<c.rng.Intn(10)))}
		case list == queue:
			ops[i] = &Op{Cmd: "pop", Key: list, Amount: uint64(1 + c.rng.Intn(10))}
		default:
			ops[i] = &Op{Cmd: "move", Key: list}
		}
	}
	c.do(ops...)
}

func (c *Client) member() {
	o := &Op{Cmd: c.one("get get get hset hset hset nx del"), Key: fmt.Sprint(c.one("y y u"), c.rng.Intn(2*preloaded>>c.rng.Intn(9)))}
	if among(o.Cmd, "hset nx") {
		o.Writes, o.New[0] = 1, fresh(0)
	}
	c.do(o)
}

func preload(dice) {
	const batch = 250
	insist(len(lists)*preloaded/batch, func(i int) *Op { return push(lists[i%len(lists)], batch) })
	crew(2*preloaded/batch, func(c *Client, i int) {
		var ops []*Op
		for n := 0; n < batch; n++ {
			ops = append(ops, &Op{Cmd: "hset", Key: fmt.Sprint("yu"[i%2:][:1], i/2*batch+n), Writes: 1, New: ids{fresh(0)}})
		}
		c.do(ops...)
	})
}

func askUntilAnswered(words ...any) (reply any) {
	if !until(20, func() bool { reply = ask(pool.gateways[0].Addr, words...); return !failed(reply) }) {
		broke(43, "a collection cannot be read 20 s after the last fault", "%v: %v", words, reply)
		panic(reply)
	}
	return
}

func inPages(verb, key string, options ...any) (all []any) {
	for from := 0; ; from += 2000 {
		page := askUntilAnswered(append([]any{verb, key, from, from + 1999}, options...)...).([]any)
		if all = append(all, page...); len(page) == 0 {
			return
		}
	}
}

// Reads each collection whole, after a write that settles all those in doubt.
func auditCollections() {
	insist(len(lists), func(i int) *Op { return push(lists[i], 1) })
	insist(2, func(i int) *Op { return &Op{Cmd: "hset", Key: "yu"[i:][:1] + "0", Writes: 1, New: ids{fresh(0)}} })
	_, byKey := record()
	for _, list := range lists {
		moved, left := elements(list, inPages("LRANGE", sink(list))), elements(list, inPages("LRANGE", list))
		length := askUntilAnswered("LLEN", list)
		expect(43, length == int64(len(left)), "a list's length is not the count of its elements", "%s: %d, not %d", list, length, len(left))
		what, example := judgeList(byKey[list], moved, left)
		expect(43, what == "", what, "%s", example)
		note("%s had %d calls, and ends with %d elements, and %d moved on", list, len(byKey[list]), len(left), len(moved))
	}

	from, listed, sizes := now(), map[string]any{}, map[byte]int64{}
	ranked, last := inPages("ZRANGE", "y", "WITHSCORES"), 0.0
	for i := 0; i < len(ranked); i += 2 {
		name := string(bytes.TrimSpace(ranked[i].([]byte)))
		score, _ := strconv.ParseFloat(string(ranked[i+1].([]byte)), 64)
		expect(43, listed[name] == nil && score > last, "a sorted set lists a member twice, or out of order", "%s at rank %d", name, i/2)
		listed[name], last = ranked[i+1], score
	}
	for cursor := "0"; ; {
		page := askUntilAnswered("HSCAN", "u", cursor, "COUNT", 1000).([]any)
		for fields := page[1].([]any); len(fields) > 0; fields = fields[2:] {
			listed[string(bytes.TrimSpace(fields[0].([]byte)))] = fields[1]
		}
		if cursor = string(page[0].([]byte)); cursor == "0" {
			break
		}
	}
	for name := range listed {
		sizes[name[0]]++
		expect(43, byKey[name] != nil, "a collection has a member that nobody wrote", "%q", name)
	}
	members, fields := askUntilAnswered("ZCARD", "y"), askUntilAnswered("HLEN", "u")
	expect(43, members == sizes['y'] && fields == sizes['u'], "a size is not the count of the members", "%d and %d, not %d and %d", members, fields, sizes['y'], sizes['u'])
	note("the sorted set ends with %d members, and the hash with %d fields", members, fields)
	c, to := newClient(), now()
	for name := range byKey {
		if name[0] == 'y' || name[0] == 'u' {
			o := &Op{Cmd: "get", Key: name, Client: c.id, Call: from, Ret: to, Piped: true}
			o.answer(listed[name])
			c.remember(o)
		}
	}
}

// What is wrong with a list's history, if anything. `moved` and `left` are what its sink and it hold at the end.
func judgeList(ops []*Op, moved, left []uint64) (what, example string) {
	type exit struct {
		id uint64
		span
	}
	var exits []exit // by a pop, or by being there at the end
	whole, place, pushedBy := append(append([]uint64{}, moved...), left...), map[uint64]int{}, map[uint64]*Op{}
	for i, id := range whole {
		place[id], exits = i+1, append(exits, exit{id, span{forever + int64(i), forever + int64(i)}})
	}
	mayBeGone, mayHaveMoved, taken := 0, 0, map[uint64]bool{}
	var ends []interval // the calls that tell of a place, with that as their N
	for _, o := range ops {
		switch {
		case o.refused():
			continue
		case o.Cmd == "push":
			for _, id := range o.Items {
				pushedBy[id] = o
			}
		case o.Cmd == "pop" && o.unknown():
			mayBeGone += int(o.Amount)
		case o.Cmd == "pop":
			for _, id := range o.Items {
				exits = append(exits, exit{id, span{o.Call, o.Ret}})
			}
		case o.Cmd == "move":
			mayHaveMoved++
			for _, id := range o.Items {
				if taken[id] || place[id] == 0 || place[id] > len(moved) {
					return "an acknowledged move was lost, or took another's element", o.String()
				}
				taken[id] = true
			}
		}
		if o.unknown() && o.Cmd != "push" {
			continue
		} else if len(o.Items) == 0 || o.Amount != 0 && len(o.Items) != int(o.Amount) {
			return "a long list gave too few elements", o.String()
		} else if o.Key == queue {
			continue
		}
		end := place[o.Items[len(o.Items)-1]]
		for i, id := range o.Items {
			if absent := o.unknown() && end == 0 && place[id] == 0; !absent && (place[id] == 0 || place[id] != end-len(o.Items)+1+i) {
				return "elements that were pushed or read together are lost, or apart", o.String()
			}
		}
		if o.Err == "" && o.Cmd == "push" && o.Key == journal && o.N != int64(end) {
			return "a push is not where its answer says", fmt.Sprint("at ", end, ": ", o)
		} else if o.Exported && end != len(o.Items) {
			return "an export lacks the start of a list", o.String()
		} else if o.Err == "" && (o.Key == journal || o.Cmd == "move") {
			ends = append(ends, interval{changed([]*Op{o}, func(o *Op) { o.N = int64(end) })[0], o.Call, o.Ret})
		}
	}
	if len(moved) > mayHaveMoved {
		return "a move was applied twice, or though it was refused", fmt.Sprint(len(moved), " elements for ", mayHaveMoved)
	}
	sort.Slice(ends, func(i, j int) bool {
		return ends[i].N < ends[j].N || ends[i].N == ends[j].N && ends[i].from < ends[j].from
	})
	var clock int64
	for _, end := range ends {
		if clock = larger(clock, end.from); end.to < clock {
			return "a later call saw an earlier list", end.String()
		}
	}

	seen := map[uint64]bool{}
	for _, e := range exits {
		if o := pushedBy[e.id]; o == nil || o.Call > e.to {
			return "a list has an element whose push was refused, or not yet sent", fmt.Sprint("#", e.id>>16)
		} else if seen[e.id] {
			return "an element is doubled", fmt.Sprint("#", e.id>>16, " of ", o)
		}
		seen[e.id] = true
	}
	for id, o := range pushedBy {
		if !seen[id] && o.Err == "" {
			if mayBeGone--; mayBeGone < 0 {
				return "an acknowledged element is lost", fmt.Sprint("#", id>>16, " of ", o)
			}
		}
	}
	earlier := append([]exit{}, exits...)
	sort.Slice(earlier, func(i, j int) bool { return earlier[i].to < earlier[j].to })
	sort.Slice(exits, func(i, j int) bool { return exits[i].from < exits[j].from })
	latest := new(Op) // of the acknowledged pushes whose elements came out before
	for _, e := range exits {
		for ; earlier[0].to < e.from; earlier = earlier[1:] {
			if o := pushedBy[earlier[0].id]; o.Err == "" && o.Call > latest.Call {
				latest = o
			}
		}
		if o := pushedBy[e.id]; o.Err != "LOST" && o.Ret < latest.Call {
			return "a push came out after a later one", fmt.Sprint(o, "; after ", latest)
		}
	}
	return
}

// One sound history of each kind of list, and endings of it that must be caught.
func listsAreJudgedRight() bool {
	type items = []uint64
	history := func(list string, ops ...Op) (all []*Op) {
		ops = append([]Op{{Cmd: "push", Items: items{1, 2}, N: 2}, {Cmd: "push", Items: items{8}, Err: "OOM"}, {Cmd: "push", Items: items{9}, Err: "UNKNOWN"}, {Cmd: "push", Items: items{3}, N: 3}}, ops...)
		for i := range ops {
			ops[i].Key, ops[i].Call, ops[i].Ret = list, int64(2*i+1), int64(2*i+2)
			all = append(all, &ops[i])
		}
		return
	}
	grown := history(journal, Op{Cmd: "tail", Amount: 2, Items: items{2, 3}})
	popped := history(queue, Op{Cmd: "pop", Amount: 1, Items: items{1}})
	moved := history("l3", Op{Cmd: "move", Items: items{1}})
	for _, k := range []struct {
		sound       bool
		ops         []*Op
		moved, left items
	}{
		{true, grown, nil, items{1, 2, 3}}, {false, grown, nil, items{1, 2}}, {false, grown, nil, items{1, 2, 3, 3}}, {false, grown, nil, items{1, 2, 3, 8}}, {false, grown, nil, items{1, 2, 3, 9}},
		{false, history(journal, Op{Cmd: "tail", Amount: 1, Items: items{2}}), nil, items{1, 2, 3}},
		{true, popped, nil, items{2, 3}}, {true, popped, nil, items{2, 9, 3}}, {false, popped, nil, items{3}}, {false, popped, nil, items{1, 2, 3}}, {false, popped, nil, items{3, 2}},
		{true, moved, items{1}, items{2, 3}}, {false, moved, nil, items{1, 2, 3}}, {false, moved, items{1, 2}, items{3}}, {false, moved, items{1}, items{1, 2, 3}},
	} {
		if what, _ := judgeList(k.ops, k.moved, k.left); (what == "") != k.sound {
			return false
		}
	}
	return true
}
