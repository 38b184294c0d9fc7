// Redis's protocol, and the clients that keep the record.
package main

import (
	"bufio"
	"fmt"
	"io"
	"math/rand"
	"net"
	"sort"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

type refusal string

const lost = refusal("LOST")

type Conn struct {
	net.Conn
	in     *bufio.Reader
	broken bool
}

func dial(addr string) *Conn {
	conn, err := net.DialTimeout("tcp", addr, time.Second)
	if err != nil {
		return nil
	}
	if sc.tls {
		return secure(conn)
	}
	return &Conn{Conn: conn, in: bufio.NewReader(conn)}
}

func encode(commands ...[]any) (out []byte) {
	for _, words := range commands {
		out = fmt.Appendf(out, "*%d\r\n", len(words))
		for _, word := range words {
			b, ok := word.([]byte)
			if !ok {
				b = fmt.Append(nil, word)
			}
			out = fmt.Appendf(out, "$%d\r\n%s\r\n", len(b), b)
		}
	}
	return
}

func (c *Conn) send(commands ...[]any) {
	c.SetDeadline(time.Now().Add(20 * time.Second))
	c.Write(encode(commands...)) // a failure shows in receive
}

func (c *Conn) receive() any {
	if line, err := c.in.ReadString('\n'); err == nil && !c.broken {
		text := strings.TrimSpace(line[1:])
		n, _ := strconv.ParseInt(text, 10, 64)
		switch {
		case line[0] == '+':
			return text
		case line[0] == '-':
			return refusal(text)
		case line[0] == ':':
			return n
		case n < 0:
			return nil
		case line[0] == '*':
			list := make([]any, n)
			for i := range list {
				if list[i] = c.receive(); c.broken {
					return lost
				}
			}
			return list
		}
		b := make([]byte, n+2)
		if _, err := io.ReadFull(c.in, b); err == nil {
			return b[:n]
		}
	}
	c.Close()
	c.broken = true
	return lost
}

func (c *Conn) call(words ...any) any { c.send(words); return c.receive() }

// One command on a connection of its own, off the record.
func ask(addr string, words ...any) any {
	c := dial(addr)
	if c == nil {
		return lost
	}
	defer c.Close()
	return c.call(words...)
}

func failed(reply any) bool { _, is := reply.(refusal); return is }

type Client struct {
	id, gateway int
	conns       map[int]*Conn
	pinned      *Conn // between WATCH and EXEC
	rng         *rand.Rand
	mu          sync.Mutex
	log         []*Op
}

var clients struct {
	sync.Mutex
	all []*Client
}

func newClient() *Client {
	clients.Lock()
	defer clients.Unlock()
	id := len(clients.all)
	c := &Client{id: id, gateway: id % sc.gateways, conns: map[int]*Conn{}, rng: rand.New(rand.NewSource(*seed<<20 + int64(id)))}
	clients.all = append(clients.all, c)
	return c
}

func (c *Client) hangUp() {
	for _, conn := range c.conns {
		if conn != nil {
			conn.Close()
			conn.broken = true
		}
	}
}

// What MOVED has said of each hash slot.
var homes [16384]atomic.Int32

func slotOf(key string) int {
	if _, rest, found := strings.Cut(key, "{"); found {
		key, _, _ = strings.Cut(rest, "}")
	}
	var crc uint16
	for _, b := range []byte(key) {
		crc ^= uint16(b) << 8
		for i := 0; i < 8; i++ {
			crc = crc<<1 ^ 0x1021*(crc>>15)
		}
	}
	return int(crc % 16384)
}

// A plain client keeps to its gateway. A cluster client follows MOVED, and every fourth reads from anywhere.
func (c *Client) connection(first *Op) *Conn {
	if c.pinned != nil {
		return c.pinned
	}
	home, readsAnywhere := &homes[slotOf(cell(first.Key, first.Cell))], sc.cluster && c.id%4 == 3
	if sc.cluster {
		if c.gateway = int(home.Load()); readsAnywhere && first.reads() {
			c.gateway = c.rng.Intn(sc.gateways)
		}
	}
	conn := c.conns[c.gateway]
	if conn == nil || conn.broken {
		if conn = dial(pool.gateways[c.gateway].Addr); conn == nil {
			home.Store(int32(c.rng.Intn(sc.gateways)))
			sleep(20)
		} else if readsAnywhere {
			conn.call("READONLY")
		}
		c.conns[c.gateway] = conn
	}
	return conn
}

func moved(reply any) {
	if e, _ := reply.(refusal); strings.HasPrefix(string(e), "MOVED ") {
		words := strings.Fields(string(e))
		slot, _ := strconv.Atoi(words[1])
		for i, n := range pool.gateways {
			if n.Addr == words[2] {
				homes[slot].Store(int32(i))
			}
		}
	}
}

var acknowledged atomic.Int64 // writes

// Sends the ops as one pipeline, and records them. True if all were answered without error.
func (c *Client) do(ops ...*Op) bool {
	conn := c.connection(ops[0])
	if conn == nil || conn.broken {
		for _, o := range ops {
			o.Err = "UNSENT"
		}
		return false
	}
	var all [][]any
	var counts []int
	for _, o := range ops {
		commands := o.commands()
		all, counts = append(all, commands...), append(counts, len(commands))
	}
	call, fine := now(), true
	conn.send(all...)
	for i, o := range ops {
		var reply any
		for n := 0; n < counts[i]; n++ {
			reply = conn.receive()
		}
		o.Client, o.Gateway, o.Call, o.Ret, o.Piped = c.id, c.gateway, call, now(), len(ops) > 1
		moved(reply)
		o.answer(reply)
		if fine = fine && o.Err == ""; o.Err == "" && !o.idle() {
			acknowledged.Add(1)
		}
	}
	c.remember(ops...)
	if len(ops) == 1 && ops[0].Err == "MOVED" && c.pinned == nil && c.rng.Intn(8) != 0 { // follow it, but not for ever
		first := *ops[0]
		c.mu.Lock()
		c.log[len(c.log)-1] = &first
		c.mu.Unlock()
		ops[0].Err = ""
		return c.do(ops[0])
	}
	return fine
}

// Sends commands as one pipeline, for a workload that keeps its own record. Nil if nothing was sent.
func (c *Client) exchange(commands ...[]any) (replies []any) {
	if conn := c.connection(get(cold(0))); conn != nil {
		conn.send(commands...)
		for range commands {
			replies = append(replies, conn.receive())
		}
	}
	return
}

// Counts such a call, and returns its error as an Op has it.
func account(reply any) string {
	o := get("unrecorded")
	if list, _ := reply.([]any); len(list) > 0 && failed(list[0]) {
		reply = list[0]
	}
	outcome := "done"
	if failed(reply) {
		o.answer(reply)
		outcome = o.Err
	}
	locked(func() { result.Calls++; result.Outcomes[outcome]++ })
	return o.Err
}

func (c *Client) remember(ops ...*Op) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.log = append(c.log, ops...)
}

func record() (ops []*Op, byKey map[string][]*Op) {
	clients.Lock()
	defer clients.Unlock()
	for _, c := range clients.all {
		c.mu.Lock()
		ops = append(ops, c.log...)
		c.mu.Unlock()
	}
	sort.SliceStable(ops, func(i, j int) bool { return ops[i].Call < ops[j].Call })
	byKey = map[string][]*Op{}
	for _, o := range ops {
		byKey[o.Key] = append(byKey[o.Key], o)
	}
	return
}
