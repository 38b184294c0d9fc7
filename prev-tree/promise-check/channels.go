// Publish and subscribe. What each subscriber got is held against all that was published while it listened.
package main

import "sync"

type message struct {
	span
	id, pipeline int64 // ids rise within a pipeline
	err          string
}

// From the answer to SUBSCRIBE until a time after which the connection stayed open for seconds. If it was closed, `to` is 0.
type subscription struct {
	span
	gateway int
	got     []int64
}

var news struct {
	sync.Mutex
	messages      []message
	subscriptions []subscription
}

const announceLua = "redis.call('INCR', KEYS[1]) redis.call('PUBLISH', 'news', ARGV[1]) if ARGV[2] == 'raise' then error('on purpose') end return 1"

// A channel, and the commands that send a message on it.
type medium struct {
	promise          int
	channel, pattern string
	command          func(c *Client, id int64) []any
}

var announcements = medium{promise: 48, channel: "news", pattern: "ne*", command: func(c *Client, id int64) []any {
	if c.rng.Intn(5) == 0 {
		return []any{"EVAL", announceLua, 1, "announced", id, c.one("commit commit raise")}
	}
	return []any{"PUBLISH", "news", id}
}}

func (c *Client) publish(on medium) {
	var commands [][]any
	var sent []int64
	for n := 1 + c.rng.Intn(2)*c.rng.Intn(6); n > 0; n-- {
		id := int64(lastKey.Add(1))
		commands, sent = append(commands, on.command(c, id)), append(sent, id)
	}
	from := now()
	replies := c.exchange(commands...)
	to := now()
	news.Lock()
	defer news.Unlock()
	for i, reply := range replies {
		news.messages = append(news.messages, message{span{from, to}, sent[i], sent[0], account(reply)})
	}
}

// Listens for some seconds, and then for three more, in which the gateway may still close the connection.
func (c *Client) subscribe(to medium) {
	conn := dial(pool.gateways[c.gateway].Addr)
	if sleep(20); conn == nil {
		return
	}
	defer conn.Close()
	if account(conn.call([][]any{{"SUBSCRIBE", to.channel}, {"PSUBSCRIBE", to.pattern}}[c.rng.Intn(2)]...)) != "" {
		return
	}
	s := subscription{span: span{from: now()}, gateway: c.gateway}
	for pings := 31 + c.rng.Intn(50); pings > 0 && !conn.broken; pings-- {
		if sleep(100); pings == 30 {
			s.to = now()
		}
		for conn.send([]any{"PING"}); ; {
			words, _ := conn.receive().([]any)
			if len(words) < 3 {
				break
			} else if id := words[len(words)-1]; to.channel != setEvents || !isLapsing(id) {
				s.got = append(s.got, number(id))
			}
		}
	}
	if conn.broken {
		s.to = 0
	}
	news.Lock()
	defer news.Unlock()
	news.subscriptions = append(news.subscriptions, s)
}

func (c *Client) channel(m medium) {
	if c.id < 2*sc.gateways {
		c.subscribe(m)
	} else {
		c.publish(m)
	}
}

// What is wrong with what a subscriber got, if anything.
func (s subscription) judge(messages map[int64]message) (what string, culprit message) {
	got, lastOf, latest := map[int64]bool{}, map[int64]int64{}, int64(0)
	for _, id := range s.got {
		m, sent := messages[id]
		if !sent || m.err != "" && !inDoubt(m.err) {
			return "a message came that was refused, or never sent", m
		} else if got[id] {
			return "a message came twice", m
		} else if m.err == "" && (m.to < latest || id < lastOf[m.pipeline]) {
			return "a message came after a later one", m
		}
		got[id], lastOf[m.pipeline], latest = true, larger(lastOf[m.pipeline], id), larger(latest, m.from)
	}
	for id, m := range messages {
		if m.err == "" && m.from > s.from && !got[id] && (m.to < larger(latest, s.to) || id < lastOf[m.pipeline]) {
			return "a subscriber missed a message, and was not closed", m
		}
	}
	return
}

func (on medium) audit() {
	messages, closed, delivered := map[int64]message{}, 0, 0
	for _, m := range news.messages {
		messages[m.id] = m
	}
	for _, s := range news.subscriptions {
		what, m := s.judge(messages)
		expect(on.promise, what == "", what, "%+v; the subscriber was on gateway%d in %v ns, and got %d", m, s.gateway, s.span, len(s.got))
		if delivered += len(s.got); s.to == 0 {
			closed++
		}
	}
	checked(on.promise, delivered)
	if note("%d subscribers got %d messages, and %d were closed", len(news.subscriptions), delivered, closed); delivered == 0 {
		trouble("no message came")
	}
}

func channelsAreJudgedRight() bool {
	messages := map[int64]message{1: {span{2, 3}, 1, 1, ""}, 2: {span{4, 5}, 2, 2, ""}, 3: {span{6, 7}, 3, 3, "RAISED"}}
	sound := func(to int64, got ...int64) bool {
		what, _ := subscription{span: span{1, to}, got: got}.judge(messages)
		return what == ""
	}
	return sound(9, 1, 2) && sound(0, 1) && !sound(9, 1) && !sound(0, 2) && !sound(0, 2, 1) && !sound(0, 1, 1) && !sound(9, 1, 2, 3)
}
