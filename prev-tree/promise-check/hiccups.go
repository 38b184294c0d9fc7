// Calls that follow each other closely on a few keys, while links stand still for milliseconds. A gateway has then just seen
// the key that it writes, another has often changed it since, and a box turns late in the middle of a write.
package main

import "time"

// A few calls on one register, each through any gateway. Some registers are the client's own, so nothing excuses an old answer.
func (c *Client) hop() {
	s := &registers[c.id%len(registers)]
	if c.rng.Intn(2) == 0 {
		s = &seats[c.rng.Intn(2)]
	}
	for calls := 1 + c.rng.Intn(8); calls > 0; calls-- {
		if c.rng.Intn(2) == 0 {
			c.gateway = c.rng.Intn(sc.gateways)
		}
		o := c.onRegister(s)
		if c.rng.Intn(200) == 0 {
			c.leaveDuring(o)
		} else {
			c.do(o)
		}
		s.note(o)
	}
}

// Closes the connection within 2 ms of sending, unless the answer has come.
func (c *Client) leaveDuring(o *Op) {
	if conn := c.connection(o); conn != nil {
		timer := time.AfterFunc(time.Duration(c.rng.Intn(2000))*time.Microsecond, func() { conn.Close() })
		c.pinned = conn
		c.do(o)
		c.pinned, conn.broken = nil, conn.broken || !timer.Stop()
	}
}

func init() {
	workloads["hop"] = (*Client).hop
	faults["hiccups"] = func(d dice) { // of one box's links, to one gateway or to all
		for i := 0; i < 100; i++ {
			way, peer := d.Intn(3), []*Node{nil, d.shuffled("gateway")[0]}[d.Intn(2)]
			lift := rule{d.shuffled("box")[0], peer, way != 0, way != 1, "hold", 0}.impose()
			d.pause(1, 2<<d.Intn(7))
			lift()
			d.pause(0, 60)
		}
	}
}
