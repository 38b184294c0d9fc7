// Before any pool is judged, the search is: on histories whose verdict is known, and against trying every order.
package main

import (
	"fmt"
	"math/rand"
	"sort"
)

func selfTest() (summary string, sound bool) {
	const a, b, ms = 3 << 16, 4 << 16, 1e6
	known := []struct {
		name string
		want verdict
		ops  []Op // one after the other, unless they have times
	}{
		{"a stale read", illegal, []Op{{Cmd: "set", New: ids{a}, N: 1}, {Cmd: "set", New: ids{b}, N: 1}, {Cmd: "get", Got: ids{a}}}},
		{"a lost write", illegal, []Op{{Cmd: "set", New: ids{a}, N: 1}, {Cmd: "get"}}},
		{"a refused write that shows", illegal, []Op{{Cmd: "set", New: ids{a}, Err: "OOM"}, {Cmd: "get", Got: ids{a}}}},
		{"a write in doubt that lands late", legal, []Op{{Cmd: "set", New: ids{a}, Err: "UNKNOWN"}, {Cmd: "get"}, {Cmd: "get", Got: ids{a}}}},
		{"a value that is taken back", illegal, []Op{{Cmd: "set", New: ids{a}, Err: "UNKNOWN"}, {Cmd: "get", Got: ids{a}}, {Cmd: "get"}}},
		{"two winners", illegal, []Op{{Cmd: "nx", New: ids{a}, N: 1, Call: 1, Ret: 9}, {Cmd: "swap", New: ids{b}, Call: 1, Ret: 9}}},
		{"early expiry", illegal, []Op{{Cmd: "set", New: ids{a}, N: 1, TTL: 5000 * ms}, {Cmd: "get"}}},
		{"late expiry", illegal, []Op{{Cmd: "set", New: ids{a}, N: 1, TTL: 100 * ms}, {Cmd: "get", Got: ids{a}}}},
		{"expiry", legal, []Op{{Cmd: "set", New: ids{a}, N: 1, TTL: 1500 * ms}, {Cmd: "get", Got: ids{a}}, {Cmd: "get"}}},
		{"half a transaction", illegal, []Op{{Cmd: "mset", Writes: 3, New: ids{a, b}, Err: "LOST"}, {Cmd: "mget", Reads: 3, Got: ids{a}, N: 1}}},
		{"a key that came and went", illegal, []Op{{Cmd: "watch", Watches: 1, N: 1}, {Cmd: "set", New: ids{a}, N: 1}, {Cmd: "del", N: 1}, {Cmd: "exec", Watches: 1, N: 1}}},
		{"a key that stayed away", legal, []Op{{Cmd: "watch", Watches: 1, N: 1}, {Cmd: "del"}, {Cmd: "exec", Watches: 1, N: 1}}},
		{"an increment applied twice", illegal, []Op{{Key: "n", Cmd: "incr", Err: "UNKNOWN"}, {Key: "n", Cmd: "count", N: 2}}},
		{"a crowded stale read", illegal, []Op{{Key: "z", Cmd: "set", New: ids{a}, N: 1}, {Key: "z", Cmd: "set", New: ids{b}, N: 1}, {Key: "z", Cmd: "get", Got: ids{a}}}},
	}
	for _, k := range known {
		var ops []*Op
		for i := range k.ops {
			o := &k.ops[i]
			if o.Key == "" {
				o.Key = "r"
			}
			if o.Ret == 0 {
				o.Call, o.Ret = int64(i+1)*1000*ms, int64(i+1)*1000*ms+1
			}
			ops = append(ops, o)
		}
		if got := judge(ops); got != k.want {
			return fmt.Sprintf("FAILED: %s is judged %s", k.name, got), false
		}
	}
	if !listsAreJudgedRight() {
		return "FAILED: a known history of a list is judged wrong", false
	}
	if !crossingsAreJudgedRight() || !queuesAreJudgedRight() || !channelsAreJudgedRight() {
		return "FAILED: a known history of pipelines, jobs or messages is judged wrong", false
	}
	rng, found := rand.New(rand.NewSource(*seed)), map[bool]int{}
	for round := 0; round < 6000; round++ {
		ops := invent(rng, []string{"r", "z"}[round%2])
		want := anyOrder(state{}, ops)
		if found[want]++; (judge(ops) == legal) != want {
			return fmt.Sprintf("FAILED: the search disagrees with trying every order, on %v", ops), false
		}
	}
	return fmt.Sprintf("%d known histories are judged right; the search agrees with trying every order on %d legal and %d illegal random ones", len(known), found[true], found[false]), found[false] > 500
}

// A short history that really happened, in which one answer may then be changed.
func invent(rng *rand.Rand, key string) (ops []*Op) {
	var s state
	commands := []string{"get", "set", "get", "set", "nx", "ifeq", "del", "getset", "swap"}
	if key == "z" {
		commands = commands[:2]
	}
	someID := func() ids { return ids{[]uint64{0, 3, 4, 5, 6, 7, 8, 9}[rng.Intn(8)] << 16} }
	for i := int64(0); i < 7; i++ {
		o := &Op{Key: key, Cmd: commands[rng.Intn(len(commands))], Old: someID(), Call: 1000 + i*100 - 2*rng.Int63n(120), Ret: 1001 + i*100 + 2*rng.Int63n(120)}
		if o.Cmd != "get" && o.Cmd != "del" {
			o.New[0] = uint64(i+3) << 16
		}
		if among(o.Cmd, "get getset swap") {
			o.Got = s.held
		}
		next, fits := apply(s, o)
		if !fits {
			o.N = 1
		}
		if rng.Intn(6) == 0 {
			o.Err, o.Got = "UNKNOWN", ids{}
		}
		if ops = append(ops, o); o.Err == "" || rng.Intn(2) == 0 {
			s = next
		}
	}
	if o := ops[rng.Intn(len(ops))]; o.Err == "" && among(o.Cmd, "get getset swap") {
		o.Got = someID()
	} else if o.Err == "" && o.Cmd != "set" {
		o.N ^= 1
	}
	sort.Slice(ops, func(i, j int) bool { return ops[i].Call < ops[j].Call })
	return
}

func anyOrder(s state, left []*Op) bool {
	firstAnswer := int64(forever)
	for _, o := range left {
		if !o.unknown() {
			firstAnswer = smaller(firstAnswer, o.Ret)
		}
	}
	for i, o := range left {
		if next, fits := apply(s, o); fits && o.Call <= firstAnswer && anyOrder(next, append(append([]*Op{}, left[:i]...), left[i+1:]...)) {
			return true
		}
	}
	return firstAnswer == forever
}
