// Keys that are read far more often than they change, so that every gateway may answer them from memory.
package main

import "fmt"

var (
	displays [4]slot // registers
	tills    slot    // accounts under four tags
)

func init() {
	for i := range displays {
		displays[i].life = 4000
	}
	tills.life = 2000
	workloads["browse"] = (*Client).browse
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
