// What the clients do. A scenario's mix names these workloads, each with a weight.
package main

import (
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const usual = "register:28 expiring:4 cold:20 storm:6 counter:8 hash:8 bank:12 pair:5 pipeline:8 large:1"
const crowded = "register:30 cold:10 storm:15 counter:15 hash:8 bank:6"

var workloads = map[string]func(*Client){
	"register": func(c *Client) { o, s := c.register(); c.do(o); s.note(o) },
	"expiring": func(c *Client) { c.expiring(1 + c.rng.Int63n(3000)) },
	"holds":    func(c *Client) { c.expiring([]int64{1000, 8000, 600000}[c.rng.Intn(3)]) },
	"cold":     func(c *Client) { c.do(c.getOrSet(cold(c.rng.Intn(sc.cold)))) },
	"look":     func(c *Client) { c.do(get(cold(c.rng.Intn(sc.cold)))) },
	"storm":    func(c *Client) { c.do(c.getOrSet("z")) },
	"large":    func(c *Client) { c.do(c.getOrSet(fmt.Sprint("L", c.rng.Intn(8)))) },
	"tally":    func(c *Client) { c.do(&Op{Cmd: c.one("incr incr count"), Key: "n"}) },
	"counter":  (*Client).counter, "hash": (*Client).hash, "bank": (*Client).bank, "pair": (*Client).pair, "pipeline": (*Client).pipeline,
	"seat": (*Client).seat, "flicker": (*Client).flicker, "watch": (*Client).watch, "grow": (*Client).grow, "ghost": (*Client).ghost,
	"list": (*Client).list, "member": (*Client).member,
	"purchase": (*Client).purchase, "crossing": (*Client).crossing, "produce": (*Client).produce, "consume": (*Client).consume,
	"channel": func(c *Client) { c.channel(announcements) }, "event": (*Client).event, "roam": (*Client).roam, "source": (*Client).writeSource,
}

func (c *Client) step() {
	var names []string
	var ends []int
	total := 0
	for _, entry := range strings.Fields(sc.mix) {
		name, weight, _ := strings.Cut(entry, ":")
		n, _ := strconv.Atoi(weight)
		total += n
		names, ends = append(names, name), append(ends, total)
	}
	for i, roll := 0, c.rng.Intn(total); ; i++ {
		if roll < ends[i] {
			workloads[names[i]](c)
			return
		}
	}
}

func (c *Client) one(of string) string {
	words := strings.Fields(of)
	return words[c.rng.Intn(len(words))]
}

func (c *Client) getOrSet(key string) *Op {
	if c.rng.Intn(2) == 0 {
		return get(key)
	}
	return set(key)
}

// A hot object. It gives way to a new one before its history is too hard to check, and is read again in the audit.
type slot struct {
	sync.Mutex
	name         string
	uses, doubts int
	seen         atomic.Uint64
}

var (
	registers                        [16]slot
	hashes, pairs, seats, flickering [4]slot
	banks, watched                   [6]slot
	spares                           = make(chan string, 1000) // objects `b`
)

func (s *slot) key(kind string) string {
	s.Lock()
	defer s.Unlock()
	if s.uses++; s.name == "" || s.uses > 400 || s.doubts > 2 || sc.largeTags && tagOf(s.name) < lastKey.Load()/objectsOfATag {
		n := lastKey.Add(1)
		s.name, s.uses, s.doubts = fmt.Sprint(kind, n), 0, 0
		if n%2 == 0 && kind == "r" { // neighbours under one tag
			s.name += fmt.Sprintf("{g%d}", n/16)
		} else if kind == "b" && len(spares) > 0 {
			s.name = <-spares
		} else if kind == "b" {
			s.name = fmt.Sprint("w", n)
		}
	}
	return s.name
}

func (s *slot) note(o *Op) {
	if o.unknown() && !o.reads() {
		s.Lock()
		s.doubts++
		s.Unlock()
	} else if o.Got[0] != 0 {
		s.seen.Store(o.Got[0])
	} else if o.N == 1 {
		s.seen.Store(o.New[0])
	}
}

func (c *Client) register() (*Op, *slot) {
	s := &registers[c.rng.Intn(len(registers))]
	return c.onRegister(s), s
}

func (c *Client) onRegister(s *slot) *Op {
	o := &Op{Cmd: c.one("get get get get get get get set set set nx nx ifeq ifeq getset del getdel delifeq expire"), Key: s.key("r")}
	if among(o.Cmd, "set nx ifeq getset") {
		o.New[0] = fresh(0)
	}
	if among(o.Cmd, "ifeq delifeq") {
		o.Old[0] = s.seen.Load()
	}
	if o.Cmd == "expire" || o.New[0] != 0 && c.rng.Intn(4) == 0 {
		if o.TTL = (1 + c.rng.Int63n(1<<c.rng.Intn(11))) * 1e6; c.rng.Intn(2) == 0 {
			o.Deadline, o.TTL = now()/1e6*1e6+o.TTL, 0
		}
	}
	return o
}

var lastHold atomic.Int64

// Writes a new key that lives so many ms, or reads one of the latest.
func (c *Client) expiring(ms int64) {
	if c.rng.Intn(6) == 0 {
		o := set(fmt.Sprint("e", lastHold.Add(1), "small"))
		o.TTL = ms * 1e6
		c.do(o)
	} else {
		c.do(get(fmt.Sprint("e", larger(1, lastHold.Load()-c.rng.Int63n(1<<c.rng.Intn(14))), "small")))
	}
}

func (c *Client) pipeline() {
	depth := 2 + c.rng.Intn(7)
	ops, slots := make([]*Op, depth), make([]*slot, depth)
	for i := range ops {
		if ops[i], slots[i] = c.register(); c.rng.Intn(3) == 0 {
			ops[i], slots[i] = c.getOrSet(cold(c.rng.Intn(sc.cold))), new(slot)
		}
	}
	c.do(ops...)
	for i, o := range ops {
		slots[i].note(o)
	}
}

func (c *Client) counter() {
	if n := c.rng.Intn(6); n < 2 {
		c.do(&Op{Cmd: c.one("incr incr count"), Key: fmt.Sprint("m", n)})
	} else {
		c.do(&Op{Cmd: c.one("incr incr incr incr-float incr-script count count"), Key: fmt.Sprint("n", n)})
	}
}

func (c *Client) some() uint8 { return uint8(1 + c.rng.Intn(all4)) }

func (c *Client) hash() {
	s := &hashes[c.rng.Intn(len(hashes))]
	o := &Op{Cmd: c.one("get get mget mget mget hset hset hset nx mdel mdel clear"), Key: s.key("h")}
	switch o.Cmd {
	case "get":
		o.Cell = c.rng.Intn(4)
	case "nx":
		o.Cell = c.rng.Intn(4)
		o.New[o.Cell] = fresh(0)
	case "mget":
		o.Reads = c.some()
	case "mdel":
		o.Writes = c.some()
	case "hset":
		o.Writes = c.some()
		for _, i := range cells(o.Writes) {
			o.New[i] = fresh(0)
		}
	}
	c.do(o)
	s.note(o)
}

// Runs `then` on the connection that has watched these cells.
func (c *Client) watching(key string, set uint8, then func()) {
	watch := &Op{Cmd: "watch", Key: key, Watches: set}
	if c.pinned = c.connection(watch); c.pinned != nil && c.do(watch) {
		then()
	}
	if c.pinned != nil && sc.cluster {
		c.pinned.call("UNWATCH")
	}
	c.pinned = nil
}

func (c *Client) bank() {
	i := c.rng.Intn(len(banks))
	c.bankOn(banks[i].key([]string{"t", "x", "x"}[i%3]), &banks[i])
}

// Four accounts hold 400 together.
func (c *Client) bankOn(key string, s *slot) {
	two, o := c.rng.Perm(4), readAll(key)
	from, to := two[0], two[1]
	ways := "watch watch watch watch lua lua lua lua raise read read one one multi reset"
	if sc.library { // it has closures for scripts, and no WATCH
		ways = "lua lua lua lua lua lua raise read read one one reset"
	}
	switch c.one(ways) {
	case "watch":
		c.watching(key, 1<<from|1<<to, func() {
			if read := o; !c.do(read) {
				return
			} else if o = fill("msetnx", key); read.Got[from] > 1 {
				amount := c.rng.Uint64() % (read.Got[from]&0xffff + 1)
				o = &Op{Cmd: "exec", Key: key, Watches: 1<<from | 1<<to, Writes: 1<<from | 1<<to}
				o.New[from], o.New[to] = fresh(read.Got[from]&0xffff-amount), fresh(read.Got[to]&0xffff+amount)
			}
			c.do(o)
		})
		s.note(o)
		return
	case "lua":
		o = &Op{Cmd: "transfer", Key: key, Cell: from, To: to, Reads: 1<<from | 1<<to, Amount: uint64(c.rng.Intn(60))}
		o.New[from], o.New[to] = fresh(0), fresh(0)
	case "raise":
		o = &Op{Cmd: "raise", Key: key, Cell: from, To: to}
		o.New[from] = fresh(999)
	case "one":
		o = &Op{Cmd: "get", Key: key, Cell: from}
	case "multi":
		o.Cmd = "exec"
	case "reset":
		o = fill("mset", key)
	}
	if sc.slowScripts && among(o.Cmd, "transfer raise") {
		o.Spin = c.slowness()
	}
	c.do(o)
	s.note(o)
}

func (c *Client) slowness() int {
	return []int{-1, 20000 + c.rng.Intn(200000), 400000, 1000000}[c.rng.Intn(4)]
}

// One writer pipelines SET a, GET a, SET b; the others GET b, GET a. See checkOrder.
func (c *Client) pair() {
	if c.id < len(pairs) {
		key := pairs[c.id].key("p")
		for i := 0; i < 4; i++ {
			a := set(key + "a")
			c.do(a, get(key+"a"), set(key+"b"))
			pairs[c.id].note(a)
		}
	} else {
		key := pairs[c.rng.Intn(len(pairs))].key("p")
		c.do(get(key+"b"), get(key+"a"))
	}
}

// A seat is taken and given back, so it goes A, B, A while slow scripts try for it. A is a value, or "absent".
func (c *Client) seat() {
	i := c.id % len(seats)
	key, vacant, slow := seats[i].key("s"), uint64(i%2)*free, c.id/len(seats)%2 == 0
	take := &Op{Cmd: "swap", Key: key, Old: ids{vacant}, New: ids{fresh(0)}}
	if slow {
		take.Spin = c.slowness()
	}
	c.do(take)
	seats[i].note(take)
	if take.Err == "" && take.Got[0] == 0 && vacant == free {
		c.do(&Op{Cmd: "nx", Key: key, New: ids{free}})
	} else if take.unknown() || take.Err == "" && take.Got[0] == vacant {
		back := &Op{Cmd: "delifeq", Key: key, Old: take.New}
		if vacant == free {
			back.Cmd, back.New = "ifeq", ids{free}
		}
		c.do(back)
		seats[i].note(back)
	}
	if !slow {
		time.Sleep(time.Duration(c.rng.Intn(1<<c.rng.Intn(17))) * time.Microsecond)
	} else if c.rng.Intn(8) == 0 {
		c.do(&Op{Cmd: "incr-script", Key: "n", Spin: c.slowness()})
	}
}

// One client turns a key free, busy and absent, by the same two values. The others' slow scripts take it if it is one of those.
func (c *Client) flicker() {
	s, states := &flickering[c.id%len(flickering)], []uint64{0, free, busy}
	kind := []string{"s", "v", "w", "w"}[c.id%len(flickering)]
	if c.id >= len(flickering) {
		c.gateway = c.rng.Intn(sc.gateways)
		if key := s.key(kind); kind != "s" && c.rng.Intn(3) == 0 { // or they run in a transaction that has watched it
			c.watching(key, 1, func() {
				o := &Op{Cmd: "exec", Key: key, Watches: 1, Reads: c.some() & 3, Writes: 2, New: ids{0, fresh(0)}, Spin: c.slowness()}
				c.do(o)
				s.note(o)
			})
			return
		}
		o := &Op{Cmd: "swap", Key: s.key(kind), Old: ids{states[c.rng.Intn(3)]}, New: ids{fresh(0)}, Spin: c.slowness()}
		if kind != "s" {
			o.To = 1 + c.rng.Intn(3)
			o.New[o.To] = fresh(0)
		}
		c.do(o)
		s.note(o)
		c.do(readAll(o.Key))
		return
	}
	two, pace := c.rng.Perm(3), 1<<(10+c.rng.Intn(7))
	for i := 0; i < 20; i++ {
		o := &Op{Cmd: "getset", Key: s.key(kind), New: ids{states[two[i%2]]}}
		if c.gateway = 0; o.New[0] == 0 {
			o.Cmd = "getdel"
		}
		c.do(o)
		s.note(o)
		time.Sleep(time.Duration(c.rng.Intn(pace)) * time.Microsecond)
	}
}

// Cell 0 comes and goes, and cell 1 or 2 changes while it is there. Others watch cell 0, and read or write the rest.
func (c *Client) watch() {
	i := c.id % len(watched)
	s := &watched[i]
	key := s.key([]string{"v", "w", "b", "b", "b", "b"}[i])
	write := func(i int) *Op { o := &Op{Cmd: "set", Key: key, Cell: i}; o.New[i] = fresh(0); return o }
	if c.id < len(watched) {
		for _, o := range []*Op{write(0), write(1 + c.rng.Intn(2)), {Cmd: "del", Key: key}} {
			c.do(o)
			s.note(o)
		}
		sleep(c.rng.Intn(1 << c.rng.Intn(7)))
		return
	}
	c.watching(key, 1, func() {
		sleep(c.rng.Intn(1 << c.rng.Intn(5)))
		o := &Op{Cmd: "exec", Key: key, Watches: 1, Reads: c.some() &^ 1}
		if c.rng.Intn(3) != 0 {
			o.Writes = c.some() &^ 1
		}
		for _, i := range cells(o.Writes) {
			o.New[i] = fresh(0)
		}
		c.do(o)
		s.note(o)
	})
}

// Keys that are written once and never deleted, in the order in which that was acknowledged.
var grown struct {
	sync.Mutex
	keys []string
}

func (c *Client) grow() {
	o := set(fmt.Sprint("g", lastKey.Add(1), "small"))
	done := c.do(o)
	grown.Lock()
	if done {
		grown.keys = append(grown.keys, o.Key)
	}
	n := len(grown.keys)
	keys := grown.keys
	grown.Unlock()
	if n > 0 {
		c.do(get(keys[c.rng.Intn(n)]))
	}
}

// A transaction across tags that never commits, for c0 exists. No scan may show its other key.
func (c *Client) ghost() {
	if conn := c.connection(get(cold(0))); conn != nil {
		conn.call("MSETNX", fmt.Sprint("ghost", c.rng.Intn(1000)), "boo", cold(0), "boo")
	}
}
