// Keyspace events. Those of commands are judged as messages are: a key's name is the message's id.
package main

import (
	"fmt"
	"strings"
	"time"
)

const (
	setEvents     = "__keyevent@0__:set"
	expiredEvents = "__keyevent@0__:expired"
	eventLua      = "redis.call('INCR', KEYS[1]) redis.call('SET', KEYS[2], 1) if ARGV[1] == 'raise' then error('on purpose') end return 1"
)

var events = medium{promise: 49, channel: setEvents, pattern: "__keyevent@?__:se[t]", command: func(c *Client, id int64) []any {
	if c.rng.Intn(5) == 0 {
		return []any{"EVAL", eventLua, 2, "announced", id, c.one("commit commit raise")}
	}
	return []any{"SET", id, 1}
}}

func (c *Client) event() {
	switch {
	case c.id/sc.gateways == 2:
		c.lookUpEvents()
	case c.id >= 2*sc.gateways && c.rng.Intn(4) == 0:
		// The second changes nothing, and no message has its id.
		c.exchange(lapsing(100+c.rng.Int63n(900)), []any{"SET", lastKey.Add(1), 1, "XX"})
	default:
		c.channel(events)
	}
}

// Writes a new key, whose name has its deadline.
func lapsing(ms int64) []any {
	deadline := now()/1e6 + ms
	return []any{"PSETEX", fmt.Sprint("-", deadline, " ", lastKey.Add(1)), ms, 1}
}

func listen(n *Node, channel string) *Conn {
	conn := dial(n.Addr)
	if conn != nil && failed(conn.call("SUBSCRIBE", channel)) {
		conn.Close()
		return nil
	}
	return conn
}

// As soon as an event comes, any gateway must show what it tells of. Only a few are taken, so that none has waited.
func (c *Client) lookUpEvents() {
	channel := c.one(setEvents + " " + expiredEvents)
	conn := listen(pool.gateways[c.rng.Intn(sc.gateways)], channel)
	if sleep(20); conn == nil {
		return
	}
	defer conn.Close()
	c.exchange(lapsing(100)) // so one comes also when all others have stopped
	conn.SetDeadline(time.Now().Add(time.Second))
	for i := 0; i < 20; i++ {
		words, _ := conn.receive().([]any)
		if len(words) < 3 {
			return
		}
		key, came, deadline := fmt.Sprintf("%s", words[2]), now(), int64(0)
		fmt.Sscanf(key, "-%d", &deadline)
		if channel == expiredEvents {
			expect(49, deadline != 0 && came >= deadline*1e6-clockSlack.Early, "a key is announced as expired before its deadline", "%s at %d ms", key, came/1e6)
		} else if deadline != 0 {
			continue
		}
		if replies := c.exchange([]any{"GET", key}); replies != nil && account(replies[0]) == "" {
			expect(49, (replies[0] == nil) == (channel == expiredEvents), "a read after an event does not show it", "%s of %s, and then %q", channel, key, replies[0])
		}
	}
}

func isLapsing(key any) bool { return strings.HasPrefix(fmt.Sprintf("%s", key), "-") }

// Keys that nobody reads are announced as expired, each once, though the gateway that wrote them has died.
func lapsesAreAnnounced(d dice) {
	conn, writer := listen(pool.gateways[0], expiredEvents), pool.gateways[1]
	if conn == nil {
		panic("cannot subscribe")
	}
	defer conn.Close()
	came := map[string]int{}
	for i := 0; i < 100; i++ {
		if words := lapsing(2000 + d.Int63n(1000)); ask(writer.Addr, words...) == "OK" {
			came[words[1].(string)] = 0
		}
	}
	injected("kill-gateway")
	writer.kill(nil)
	defer writer.start()
	end := now() + 8e9
	for conn.SetDeadline(epoch.Add(time.Duration(end))); !conn.broken; {
		if words, _ := conn.receive().([]any); len(words) == 3 {
			if count, isOwn := came[fmt.Sprintf("%s", words[2])]; isOwn {
				came[fmt.Sprintf("%s", words[2])] = count + 1
			}
		}
	}
	if expect(48, now() >= end, "the death of another gateway closed a subscriber", "%.1f s early", float64(end-now())/1e9) {
		for key, count := range came {
			expect(49, count == 1, "a key that expired is not announced once", "%s: %d times", key, count)
		}
	}
}
