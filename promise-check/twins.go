// Long pipelines of commands on one key each go to a gateway and to Valkey, as a user who may not send them all. Both must answer alike.
package main

import (
	"fmt"
	"strings"
	"time"
)

// K is a key, W a word that may be long, and FAR a deadline. The rest is as in sourceWrites.
const twinCommands = `SET K N; SET K N; SET K W; SET K N NX; SET K N XX GET; SET K N KEEPTTL; SET K N PXAT FAR; SET K N PXAT 5; SET K N IFEQ 1; GETSET K 1; GETDEL K; GETEX K PERSIST; GETEX K PXAT FAR; SETNX K N;
	INCR K; INCR K; DECRBY K N; INCRBYFLOAT K 0.5; APPEND K 1; SETRANGE K 3 N; SETBIT K 70 1; BITFIELD K INCRBY u8 0 9; DEL K; DEL K; UNLINK K; DELIFEQ K 1; PEXPIREAT K FAR; PEXPIREAT K FAR GT; PEXPIREAT K 5; PERSIST K;
	GET K; GET K; EXISTS K; TYPE K; STRLEN K; PEXPIRETIME K; RPUSH K N W; LPUSH K W; LPOP K; RPOP K 2; LSET K 0 N; LTRIM K 1 -1; LLEN K; LRANGE K 0 3; LINSERT K AFTER 1 N;
	HSET K m# W; HINCRBY K m# 1; HSETNX K m# N; HDEL K m#; HGET K m#; HLEN K; SADD K m# W; SREM K m#; SCARD K; SISMEMBER K m#; ZADD K N W; ZINCRBY K 1 m#; ZPOPMIN K; ZRANGE K 0 2 WITHSCORES; ZREM K m#;
	XADD K N-* f W; XTRIM K MAXLEN 3; XLEN K; XRANGE K - + COUNT 2`

const twinRights = "on >twin ~own* ~{own* %R~read* %W~write* (+incr +hset ~odd*) +@all -lset"

func (c *Client) twinKey() string {
	kind, n := c.one("own own own own own own own own {own read write odd none"), c.rng.Intn(1<<c.rng.Intn(8))
	if kind == "{own" { // the first of these tags overflows
		return fmt.Sprintf("{own%d-%d}%d", c.id, n%4, c.rng.Intn([]int{900, 3, 3, 3}[n%4]))
	}
	return fmt.Sprint(kind, c.id, "-", n)
}

func (c *Client) twinCommand() []any {
	words := c.fillIn(twinCommands)
	for i, word := range words {
		switch word {
		case "K":
			words[i] = c.twinKey()
		case "W":
			words[i] = strings.Repeat(fmt.Sprintf("w%03d", c.rng.Intn(1000)), 1+c.rng.Intn(1<<c.rng.Intn(12)))
		case "FAR":
			words[i] = 49999999999000 + c.rng.Intn(3)
		}
	}
	return words
}

func (c *Client) twins() {
	const valkey = -1
	if c.conns[valkey] == nil {
		c.conns[valkey], c.conns[c.gateway] = dial(sourceAddr()), dial(pool.gateways[c.gateway].Addr)
		c.conns[c.gateway].call("CLIENT", "PATIENT", "ON")
		for _, conn := range c.conns {
			conn.call("AUTH", "twin", "twin")
		}
	}
	commands, pause := make([][]any, 12+c.rng.Intn(1<<c.rng.Intn(10))), 0
	for i := range commands {
		commands[i] = c.twinCommand()
	}
	if c.rng.Intn(10) == 0 { // the next pipeline meets keys that have expired
		commands, pause = nil, 1100
		for _, i := range c.rng.Perm(128)[:16] {
			commands = append(commands, []any{"PEXPIREAT", fmt.Sprint("own", c.id, "-", i), time.Now().UnixMilli() + 1000})
		}
	}
	var taken [][]any
	var got []any
	for i, reply := range c.exchange(commands...) {
		if !among(shown(reply), "UNAVAILABLE UNKNOWN LOST") {
			account(nil)
			taken, got = append(taken, commands[i]), append(got, reply)
		} else if inDoubt(account(reply)) {
			trouble("%v is in doubt, so the two may differ", commands[i])
		}
	}
	c.conns[valkey].send(taken...)
	for i := range taken {
		want := c.conns[valkey].receive()
		expect(sc.wrong[0], fmt.Sprintf("%s", got[i]) == fmt.Sprintf("%s", want) || failed(want) && shown(got[i]) == shown(want), "a pipeline's answer is not Valkey's", "%.40v: %.60s, not %.60s", taken[i], got[i], want)
	}
	sleep(pause)
}

func startTwins(dice) {
	startServer(sourceAddr(), "none.rdb")
	words := []any{"ACL", "SETUSER", "twin"}
	for _, rule := range strings.Fields(twinRights) {
		words = append(words, rule)
	}
	ask(sourceAddr(), words...)
	askUntilAnswered(words...)
}

// Other clients' transactions meet the pipelines, and change nothing.
func jostle(d dice) {
	key := func() string { return fmt.Sprint("own", d.Intn(sc.clients), "-", d.Intn(1<<d.Intn(8))) }
	ask(pool.gateways[d.Intn(sc.gateways)].Addr, "EVAL", "redis.call('PEXPIRETIME', KEYS[1]) redis.call('SET', KEYS[2], 1) return redis.call('DEL', KEYS[2])", 2, key(), "jostle")
	d.pause(5, 100)
}

func auditTwins() {
	expectCopy(sc.wrong[0], "pipelines", contents(pool.gateways[0].Addr), contents(sourceAddr()))
}

func init() { workloads["twins"] = (*Client).twins }
