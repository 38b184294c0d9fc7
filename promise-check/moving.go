// A pool follows a real server through faults, and its keys then go back. Each copy is held against that server.
package main

import (
	"fmt"
	"os"
	"os/exec"
	"sort"
	"strings"
	"sync/atomic"
	"syscall"
)

func sourceAddr() string { return *subnet + "1:22900" }

// Another Redis or Valkey, which loads that file if it is there.
func startServer(addr, file string, flags ...string) *exec.Cmd {
	host, port, _ := strings.Cut(addr, ":")
	program := sc.source
	if program == "valkey-server" {
		program = valkey()
	}
	server := command(append([]string{program, "--bind", host, "--port", port, "--save", "", "--protected-mode", "no", "--dir", *dataDir, "--dbfilename", file, "--repl-diskless-sync-delay", "0"}, flags...)...)
	must(server.Start())
	until(20, func() bool { return !failed(ask(addr, "DBSIZE")) })
	return server
}

// In these, a word that ends with # gets one of a few numbers, N any number, and MS a time to live of under 2 s or of an hour.
const sourceWrites = `SET s# N; SET s# N PX MS; SET s# N NX; APPEND s# N; SETRANGE s# 3 N; GETDEL s#; MSET s# N s# N; RENAME s# s#; COPY s# s# REPLACE; PEXPIRE s# MS; PERSIST s#;
	INCR n#; INCRBY {tag}n# N; INCRBYFLOAT f# 0.5; SETBIT b# N 1; RPUSH l# N N; LPUSH l# N; LPOP l#; LMOVE l# l# LEFT RIGHT; PEXPIRE l# MS; RPUSH long N; LPOP long; LMOVE long l# LEFT LEFT;
	SADD t# m# m#; SPOP t#; SMOVE t# t# m#; SUNIONSTORE t# t# t#; ZINCRBY z# N m#; ZPOPMIN z#; ZINCRBY ranks N N; ZRANGESTORE z# ranks 0 9; HINCRBY h# m# N; HDEL h# m#; PEXPIRE h# MS;
	XADD x * job N; XADD x MAXLEN 900 * job N; XREADGROUP GROUP crew m# COUNT 2 STREAMS x >; XAUTOCLAIM x crew m# 0 0 COUNT 2`

// Redis 7.0 lacks these.
const fieldWrites = "; HINCRBY e# m# N; HPEXPIRE e# MS FIELDS 2 m# m#; HSETEX e# PX MS FIELDS 1 m# N; HPERSIST e# FIELDS 1 m#"

func (c *Client) sourceWrite() []any {
	return c.fillIn(sourceWrites + map[string]string{"valkey-server": fieldWrites}[sc.source])
}

func (c *Client) fillIn(all string) (words []any) {
	forms := strings.Split(all, ";")
	for _, word := range strings.Fields(forms[c.rng.Intn(len(forms))]) {
		if word == "N" {
			word = fmt.Sprint(c.rng.Intn(100000))
		} else if word == "MS" {
			word = fmt.Sprint([]int{1 + c.rng.Intn(2000), 3600000}[c.rng.Intn(2)])
		}
		words = append(words, strings.Replace(word, "#", fmt.Sprint(c.rng.Intn(30)), 1))
	}
	return
}

func (c *Client) writeSource() {
	const source = -1
	if c.conns[source] == nil {
		c.conns[source] = dial(sourceAddr())
	}
	commands := [][]any{c.sourceWrite()}
	switch c.rng.Intn(8) {
	case 0:
		commands = [][]any{{"MULTI"}, c.sourceWrite(), c.sourceWrite(), c.sourceWrite(), {"EXEC"}}
	case 1:
		commands = [][]any{{"EVAL", "redis.call('DECRBY', KEYS[1], ARGV[1]) redis.call('INCRBY', KEYS[2], ARGV[1])", 2, "debit", "credit", c.rng.Intn(100)}}
	}
	c.conns[source].send(commands...)
	for range commands {
		c.conns[source].receive()
	}
	account(nil)
}

// A write that WAIT has counted is in the pool.
func waitCounts(dice) {
	conn, n := dial(sourceAddr()), int64(lastKey.Add(1))
	defer conn.Close()
	if conn.call("SET", "awaited", n); conn.call("WAIT", 1, 500) == int64(1) {
		if reply := ask(pool.gateways[0].Addr, "GET", "awaited"); account(reply) == "" {
			expect(50, number(reply) == n, "WAIT counts a write that the pool lacks", "%s, not %d", reply, n)
		}
	}
}

var follower struct {
	pid, exitCode atomic.Int64
	isLast        atomic.Bool
}

func signalFollower(s syscall.Signal) {
	if pid := follower.pid.Load(); pid != 0 {
		syscall.Kill(int(pid), s)
	}
}

// What `follow` has printed since it last began or got a snapshot.
func followerSaid() string {
	text, _ := os.ReadFile(*outDir + "/follow.log")
	said := string(text)
	return said[larger(0, larger(int64(strings.LastIndex(said, "begins")), int64(strings.LastIndex(said, "receiving a snapshot")))):]
}

func hasCaughtUp() bool {
	return follower.pid.Load() != 0 && strings.Contains(followerSaid(), "caught up")
}

// Starts `follow` again whenever it ends. By itself it may end only during a load.
func keepFollowing() {
	log, err := os.OpenFile(*outDir+"/follow.log", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	must(err)
	for ; !follower.isLast.Load(); sleep(200) {
		fmt.Fprintln(log, "begins")
		cmd := command(append([]string{binaryPath, "follow", "--pool", poolFile(), "--threads", "2", sourceAddr()}, strings.Fields(sc.followFlags)...)...)
		cmd.Stdout, cmd.Stderr = log, log
		must(cmd.Start())
		follower.pid.Store(int64(cmd.Process.Pid))
		err := fmt.Sprint(cmd.Wait())
		said := followerSaid()
		expect(50, follower.isLast.Load() || err == "signal: killed" || err == "exit status 2" && (!hasCaughtUp() || strings.Contains(said, "hash slots") || strings.Contains(said, "has run CLUSTER")), "`follow` ended by itself", "%s: %s", err, said[larger(0, int64(len(said)-300)):])
		follower.exitCode.Store(int64(cmd.ProcessState.ExitCode()))
		follower.pid.Store(0)
	}
}

func init() {
	faults["kill-follow"] = func(d dice) { signalFollower(syscall.SIGKILL); d.pause(500, 3000) }
	faults["stop-follow"] = func(d dice) { signalFollower(syscall.SIGSTOP); d.pause(500, 6000); signalFollower(syscall.SIGCONT) }
	faults["drop-follow"] = func(d dice) { ask(sourceAddr(), "CLIENT", "KILL", "TYPE", "replica"); d.pause(100, 1000) }
}

func startFollowing(dice) {
	startServer(sourceAddr(), "source.rdb")
	ask(sourceAddr(), "XGROUP", "CREATE", "x", "crew", 0, "MKSTREAM")
	ask(sourceAddr(), "EVAL", "for i = 1, 20000 do redis.call('RPUSH', 'long', i) redis.call('ZADD', 'ranks', i, i) redis.call('SET', '{tag}' .. i % 400, i) end", 0)
	go keepFollowing()
	if !until(60, hasCaughtUp) {
		panic("`follow` does not catch up")
	}
}

// With no fault, no key without a deadline is stale, so each script shows whole.
func scriptsArriveWhole(dice) {
	for end := now() + 5e9; now() < end; sleep(10) {
		if two, is := ask(pool.gateways[0].Addr, "MGET", "debit", "credit").([]any); is {
			expect(50, number(two[0])+number(two[1]) == 0, "the pool shows half of a source's script", "%s", two)
		}
	}
}

// All that commands can tell of a key, in words that do not depend on the server.
func content(conn *Conn, key string) string {
	read := func(words ...any) (reply any) {
		until(20, func() bool { reply = conn.call(words...); return !strings.HasPrefix(fmt.Sprint(reply), "UNAVAILABLE") })
		return
	}
	list := func(words ...any) []any { reply, _ := read(words...).([]any); return reply }
	kind, parts := read("TYPE", key), []string{}
	put := func(words ...any) { parts = append(parts, fmt.Sprintf("%s", words)) }
	switch kind {
	case "string":
		put(read("GET", key))
	case "list":
		put(read("LRANGE", key, 0, -1))
	case "zset":
		put(read("ZRANGE", key, 0, -1, "WITHSCORES"))
	case "set":
		for _, member := range list("SMEMBERS", key) {
			put(member)
		}
	case "hash":
		var fields []any
		for pairs := list("HGETALL", key); len(pairs) > 0; pairs = pairs[2:] {
			put(pairs[:2]...)
			fields = append(fields, pairs[0])
		}
		if sc.source == "valkey-server" && len(fields) > 0 {
			for i, deadline := range list(append([]any{"HPEXPIRETIME", key, "FIELDS", len(fields)}, fields...)...) {
				put(fields[i], fmt.Sprint(deadline))
			}
		}
	case "stream":
		put(read("XRANGE", key, "-", "+"))
		for _, group := range list("XINFO", "GROUPS", key) {
			name, lastDelivered := group.([]any)[1], group.([]any)[7]
			put(name, lastDelivered)
			for _, entry := range list("XPENDING", key, name, "-", "+", 1000000) {
				put(name, entry.([]any)[:2], fmt.Sprint(entry.([]any)[3]))
			}
		}
	}
	sort.Strings(parts)
	return fmt.Sprint(kind, " until ", read("PEXPIRETIME", key), parts)
}

// Of database 0, and of the `others`, whose keys get their numbers in front.
func contents(addr string, others ...int) map[string]string {
	all := map[string]string{}
	for _, database := range append([]int{0}, others...) {
		var conn *Conn
		if !until(10, func() bool { conn = dial(addr); return conn != nil }) {
			return all
		}
		conn.call("SELECT", database)
		var keys []any
		until(20, func() (is bool) { keys, is = conn.call("KEYS", "*").([]any); return })
		conn.Close()
		parallel(8, 8, func(lane int) {
			conn := dial(addr)
			defer conn.Close()
			conn.call("SELECT", database)
			for i := lane; i < len(keys); i += 8 {
				text := content(conn, string(keys[i].([]byte)))
				locked(func() { all[strings.TrimPrefix(fmt.Sprintf("%d/%s", database, keys[i]), "0/")] = text })
			}
		})
	}
	return all
}

func expectSame(promise int, how, key, got, want string) {
	at := 0
	for at < len(got) && at < len(want) && got[at] == want[at] {
		at++
	}
	from := larger(0, int64(at-40))
	expect(promise, got == want, "a key differs after "+how, "%s has %.120q, not %.120q", key, got[from:], want[from:])
}

func expectCopy(promise int, how string, got, want map[string]string) {
	for _, key := range sorted(want) {
		expectSame(promise, how, key, got[key], want[key])
		delete(got, key)
	}
	expect(promise, len(got) == 0, "there are further keys after "+how, "%v", sorted(got))
}

func stopFollowing(promise int) bool {
	sleep(2500) // the short times to live
	expect(promise, until(60, hasCaughtUp), "`follow` does not catch up", "%s", followerSaid())
	follower.isLast.Store(true)
	signalFollower(syscall.SIGTERM)
	hasEnded := until(90, func() bool { return follower.pid.Load() == 0 })
	return expect(promise, hasEnded && follower.exitCode.Load() == 0, "`follow` does not stop well", "%s", followerSaid())
}

func auditMove() {
	if !stopFollowing(50) {
		return
	}
	want, gateway := contents(sourceAddr()), pool.gateways[0].Addr
	if note("%s ends with %d keys", sc.source, len(want)); len(want) < 500 {
		trouble("the source has too few keys")
	}
	expectCopy(50, "`follow`", contents(gateway), want)

	exporting, heir := []string{"export", "--rdb", *dataDir + "/back.rdb"}, *subnet+"1:22901"
	if sc.source == "valkey-server" {
		exporting = append(exporting, "--valkey")
	}
	if out, err := ppool(60000, exporting...); expect(50, err == nil, "`export --rdb` fails", "%s", out) {
		defer startServer(heir, "back.rdb").Process.Kill()
		expectCopy(50, "`export --rdb`", contents(heir), want)
	}

	ends := []*Conn{dial(sourceAddr()), dial(gateway)}
	for _, key := range sorted(want) {
		for i, how := range []string{"RESTORE in the pool", "DUMP in the pool"} {
			if i == 0 || key[0] != 'e' { // the pool dumps fields that expire in a form that only Redis reads
				reply := ends[1-i].call("RESTORE", "copy", larger(0, number(ends[i].call("PEXPIRETIME", key))), ends[i].call("DUMP", key), "REPLACE", "ABSTTL")
				if expect(50, reply == "OK", how+" fails", "%s: %v", key, reply) {
					expectSame(50, how, key, content(ends[1-i], "copy"), want[key])
				}
			}
		}
	}
}
