// Pipelines that write a row of keys from left to right, and are not answered to their end.
package main

import (
	"fmt"
	"sync"
	"time"
)

type row struct {
	keys []any
	want int64
}

func (c *Client) newRow() (r row) {
	name := lastKey.Add(1)
	for i, n := 0, 12+c.rng.Intn(1<<c.rng.Intn(9)); i < n; i++ {
		r.keys = append(r.keys, fmt.Sprint("row", name, "-", i))
	}
	return
}

func (r row) each(verb string, rest ...any) (commands [][]any) {
	for _, key := range r.keys {
		commands = append(commands, append([]any{verb, key}, rest...))
	}
	return
}

// At one instant, through any gateway that answers.
func (r row) read(c *Client) (values []any) {
	until(20, func() (is bool) {
		reply := ask(pool.gateways[c.rng.Intn(sc.gateways)].Addr, append([]any{"MGET"}, r.keys...)...)
		account(reply)
		values, is = reply.([]any)
		return
	})
	return
}

// Whether the row has had so many whole laps of increments, up to `most`, and then the beginning of one more.
func hasNoHole(values []any, least, most int64) bool {
	for i, value := range values {
		if n := number(value); n < least || n > most || i > 0 && n > number(values[i-1]) || n < number(values[0])-1 {
			return false
		}
	}
	return true
}

// Only gateways fail here, so no write is refused between two that are applied.
func (c *Client) writeRow() {
	r, conn := c.newRow(), dial(pool.gateways[c.gateway].Addr)
	if conn == nil {
		sleep(20)
		return
	}
	defer conn.Close()
	for lap := int64(0); lap < 8 && !conn.broken; lap++ {
		conn.send(r.each("INCR")...)
		if c.rng.Intn(5) == 0 {
			conn.SetDeadline(time.Now().Add(time.Duration(c.rng.Intn(1<<c.rng.Intn(18))) * time.Microsecond))
		}
		answered := 0
		for i := range r.keys {
			reply := conn.receive()
			if err := account(reply); err == "" {
				answered++
				expect(64, reply == lap+1, "an increment of a pipeline is lost or doubled", "%s is %v in lap %d", r.keys[i], reply, lap+1)
			} else if err != "LOST" {
				return
			}
		}
		for look := 0; look < 2 && conn.broken; look++ {
			values := r.read(c)
			expect(64, hasNoHole(values, lap, lap+1) && (answered == 0 || values == nil || number(values[answered-1]) == lap+1),
				"a pipeline that was cut short has left a hole", "from %s, with %d answered in lap %d: %s", r.keys[0], answered, lap+1, values)
			sleep(c.rng.Intn(100))
		}
	}
}

var givenUp struct {
	sync.Mutex
	rows []row
}

// The client waits for well over the 50 ms that the documents ask for, closes, and only then writes the newer values.
func (c *Client) giveUp() {
	r, conn := c.newRow(), dial(pool.gateways[c.gateway].Addr)
	if conn == nil {
		sleep(20)
		return
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(3 * time.Second))
	for ; r.want < 20 && !conn.broken; r.want++ {
		conn.send(r.each("SET", r.want)...)
		conn.SetDeadline(time.Now().Add(time.Duration(100+c.rng.Intn(200)) * time.Millisecond))
		for range r.keys {
			if account(conn.receive()) == "UNKNOWN" {
				return
			}
		}
	}
	other := dial(pool.gateways[(c.gateway+1+c.rng.Intn(sc.gateways-1))%sc.gateways].Addr)
	if other == nil || !conn.broken {
		return
	}
	defer other.Close()
	r.want = 100
	other.send(r.each("SET", r.want)...)
	var newer row
	for _, key := range r.keys {
		if account(other.receive()) == "" {
			newer = row{append(newer.keys, key), r.want}
		}
	}
	givenUp.Lock()
	defer givenUp.Unlock()
	if len(newer.keys) > 0 {
		givenUp.rows = append(givenUp.rows, newer)
		say("  gave up %s on gateway%d", r.keys[0], c.gateway)
	}
}

func auditGivenUp() {
	c := newClient()
	for _, r := range givenUp.rows {
		values := r.read(c)
		expect(64, values != nil && hasNoHole(values, r.want, r.want), "a write that was given up has landed over a newer one", "from %s: %s", r.keys[0], values)
	}
	if note("%d pipelines were given up", len(givenUp.rows)); len(givenUp.rows) == 0 {
		trouble("no pipeline was given up")
	}
}

func rowsAreJudgedRight() bool {
	of := func(numbers ...int64) (values []any) {
		for _, n := range numbers {
			values = append(values, n)
		}
		return
	}
	return hasNoHole(of(2, 2, 1), 1, 2) && !hasNoHole(of(2, 1, 2), 1, 2) && !hasNoHole(of(3, 2), 1, 2) && !hasNoHole(of(1, 0), 1, 2)
}

func init() {
	workloads["row"], workloads["give-up"] = (*Client).writeRow, (*Client).giveUp
	faults["stall"] = func(d dice) { // one gateway after another, for about as long as its clients wait
		for i := 0; i < 8; i++ {
			n := d.shuffled("gateway")[0]
			back := []func() func(){
				func() func() { n.freeze(); return n.resume },
				rule{nil, n, true, false, "hold", 0}.impose,
				rule{nil, n, false, true, "hold", 0}.impose,
			}[d.Intn(3)]()
			d.pause(100, 600)
			back()
			d.pause(100, 400)
		}
	}
}
