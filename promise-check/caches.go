// Keys that are read far more often than they change, so that every gateway may answer them from memory.
package main

import (
	"fmt"
	"strings"
	"sync"
	"time"
)

var (
	displays [4]slot // registers
	tills    slot    // accounts under four tags
)

func init() {
	for i := range displays {
		displays[i].life = 4000
	}
	tills.life = 2000
	workloads["browse"], workloads["track"] = (*Client).browse, (*Client).track
}

// One change in thirty calls. Its writer then reads the key through every gateway.
func (c *Client) browse() {
	var write *Op
	s := new(slot)
	switch kind := c.rng.Intn(8); {
	case kind < 3:
		write = set(fmt.Sprint("z", c.rng.Intn(3)))
	case kind < 6:
		s = &displays[c.rng.Intn(len(displays))]
		write = c.onRegister(s)
	case kind == 6:
		write = &Op{Cmd: "incr", Key: "n"}
	default:
		s = &tills
		write = fill("mset", s.key("x"))
	}
	read := func() *Op {
		if write.Key == "n" {
			return readAll("n")
		} else if write.Key[0] == 'x' {
			return &Op{Cmd: "get", Key: write.Key, Cell: c.rng.Intn(4)}
		}
		return get(write.Key)
	}
	if c.rng.Intn(30) != 0 {
		reads := []*Op{read(), read(), read()}[:1+c.rng.Intn(3)]
		c.do(reads...)
		s.note(reads[0])
		return
	}
	c.do(write)
	s.note(write)
	own := c.gateway
	for _, c.gateway = range c.rng.Perm(sc.gateways) {
		if !pool.gateways[c.gateway].isOut() {
			c.do(read())
		}
	}
	c.gateway = own
}

func (n *Node) isOut() bool {
	pool.Lock()
	defer pool.Unlock()
	return len(n.outages) > 0 && n.outages[len(n.outages)-1].to == forever
}

var trackers sync.Map // of each client, its connection in RESP3

func isInvalidationOf(key string, reply any) bool {
	words, is := reply.(outOfBand)
	if !is {
		return false
	}
	keys, _ := words[1].([]any)
	return words[1] == nil || among(key, strings.Trim(fmt.Sprintf("%s", keys), "[]"))
}

// Reads a key while another gateway changes it. If the read has missed the change, word of that must follow.
func (c *Client) track() {
	found, _ := trackers.Load(c.id)
	conn, _ := found.(*Conn)
	if conn == nil || conn.broken {
		if conn = dial(pool.gateways[c.id%sc.gateways].Addr); conn == nil {
			sleep(20)
			return
		} else if failed(conn.call("HELLO", 3)) || failed(conn.call("CLIENT", "TRACKING", "ON")) {
			conn.Close()
			return
		}
		trackers.Store(c.id, conn)
	}
	write, written := set(fmt.Sprint("f", c.id, "-", now()/5e9)), make(chan bool)
	c.gateway = c.rng.Intn(sc.gateways)
	lead := time.Duration(c.rng.Intn(3000)) * time.Microsecond
	go func() { time.Sleep(lead); written <- c.do(write) }()
	time.Sleep(time.Millisecond)
	reply := conn.call("GET", write.Key)
	for _, is := reply.(outOfBand); is; _, is = reply.(outOfBand) {
		reply = conn.receive()
	}
	read := get(write.Key)
	if read.answer(reply); !<-written || read.Err != "" || read.Got == write.New {
		return
	}
	from := now()
	for conn.SetDeadline(time.Now().Add(15 * time.Second)); !conn.broken && !isInvalidationOf(write.Key, conn.receive()); {
	}
	expect(59, now()-from < 14e9, "a client is not told that a key has changed", "%v", write)
}
