// A mirror and a backup run beside writes of every kind. Now and then the writers rest, and both copies must equal the pool.
package main

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const mirroring = "kill-mirror kill-box promote stop-mirror kill-gateways cut-target kill-boxes promote reset wipe handover "

// As sourceWrites, on collections that have nodes and on a large tag.
const largeWrites = `LPUSH wide# N; RPUSH wide# N N; LPOP wide# 40; RPOP wide# 3; LSET wide# 500 N; LINSERT wide# BEFORE 700 N; LREM wide# 0 N; LMOVE wide# wide# RIGHT LEFT; LTRIM wide# 3 -2;
	RENAME wide# wide#; COPY wide# wide# REPLACE; PEXPIRE wide# MS; PERSIST wide#; MOVE wide# 7; SADD crowd# N N; SPOP crowd# 5; SMOVE crowd# crowd# N; RENAME crowd# crowd#; PEXPIRE crowd# MS; PERSIST crowd#;
	ZADD board# N N; ZPOPMAX board# 4; RENAME board# board#; COPY board# crowd# REPLACE; HSET book# N N; HDEL book# m#; HSET book# m# N; HPEXPIRE book# MS FIELDS 1 m#; HPERSIST book# FIELDS 1 m#; RENAME book# book#;
	XDEL x N; XGROUP CREATE x m# 0; XGROUP DESTROY x m#; XREADGROUP GROUP m# m# COUNT 3 STREAMS x >; XGROUP DELCONSUMER x crew m#; XCLAIM x crew m# 0 0-1; COPY x x# REPLACE; XTRIM x# MAXLEN 20; MOVE s# 7`

const (
	refill = `local n = ARGV[1] for _, kind in ipairs{'wide', 'crowd', 'board', 'book'} do redis.call('DEL', kind .. n) end redis.call('SELECT', 7) redis.call('DEL', 'wide' .. n, 's' .. n) redis.call('SELECT', 0)
		for i = 1, 1500 do redis.call('RPUSH', 'wide' .. n, i) redis.call('SADD', 'crowd' .. n, i) redis.call('ZADD', 'board' .. n, i, i) if i < 900 then redis.call('HSET', 'book' .. n, i, i) end end`
	payment    = `redis.call('DECRBY', KEYS[1], ARGV[1]) redis.call('INCRBY', KEYS[2], ARGV[1]) redis.call('INCR', 'payments') redis.call('RPUSH', 'journal', ARGV[1]) redis.call('SET', 'sent', ARGV[2])`
	purseCount = 40
)

var (
	resting                sync.RWMutex // the writers, while it is locked
	target                 *Node
	endPool                = func() {}
	mirrorer, backupKeeper daemon
	rests                  []rest
	instants               atomic.Int64
)

type rest struct {
	at   int64
	keys map[string]string
}

func (c *Client) medley() {
	resting.RLock()
	defer resting.RUnlock()
	words := c.sourceWrite()
	switch roll := c.rng.Intn(400); {
	case roll == 0:
		words = []any{"EVAL", refill, 0, c.rng.Intn(30)}
	case roll < 3:
		words = []any{"SET", fmt.Sprint("bulk", c.rng.Intn(6)), strings.Repeat(fmt.Sprintf("%08d", c.rng.Intn(1e8)), 1+c.rng.Intn(1<<c.rng.Intn(18)))}
	case roll < 30:
		words = c.fillIn("SET {tag}N N;SET {tag}N N;SET {tag}N N;DEL {tag}N")
		words[1] = fmt.Sprint("{tag}", c.rng.Intn(600))
	case roll < 70:
		two := c.rng.Perm(purseCount)
		words = []any{"EVAL", payment, 2, fmt.Sprint("purse", two[0]), fmt.Sprint("purse", two[1]), c.rng.Intn(100), time.Now().UnixMilli()}
	case roll < 200:
		words = c.fillIn(largeWrites)
	}
	for _, reply := range c.exchange(words) {
		if among(shown(reply), "ERR WRONGTYPE NOGROUP BUSYGROUP") {
			reply = nil
		}
		account(reply)
	}
}

// A command that is started again whenever it ends, unless it is held.
type daemon struct {
	pid      atomic.Int64
	held     sync.Mutex
	mayEnd   atomic.Bool
	exitCode atomic.Int64
}

func (p *daemon) keep(promise int, args ...string) {
	path := *outDir + "/" + args[0] + ".log"
	log, err := os.OpenFile(path, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	must(err)
	for ; ; sleep(200) {
		cmd := command(append(append([]string{binaryPath}, args...), "--pool", poolFile())...)
		cmd.Stdout, cmd.Stderr = log, log
		p.held.Lock()
		p.mayEnd.Store(false)
		before, _ := log.Stat()
		must(cmd.Start())
		p.pid.Store(int64(cmd.Process.Pid))
		p.held.Unlock()
		err := cmd.Wait()
		text, _ := os.ReadFile(path)
		said := string(text[before.Size():])
		hasBegun := strings.Contains(said, "caught up") || strings.Contains(said, "backed up")
		expect(promise, p.mayEnd.Load() || !hasBegun || fmt.Sprint(err) == "signal: killed", "`"+args[0]+"` ended by itself", "%v: %s", err, said[larger(0, int64(len(said)-300)):])
		p.exitCode.Store(int64(cmd.ProcessState.ExitCode()))
		p.pid.Store(0)
	}
}

func (p *daemon) signal(s syscall.Signal) {
	if pid := p.pid.Load(); pid != 0 {
		syscall.Kill(int(pid), s)
	}
}

func (p *daemon) ends(seconds int64) bool {
	return until(seconds, func() bool { return p.pid.Load() == 0 })
}

func startMirroring(toPool bool) func(dice) {
	return func(dice) {
		target = &Node{Name: "target", Addr: *subnet + "1:22901", Behind: sourceAddr()}
		if toPool {
			found, over, ended := make(chan string), make(chan bool), make(chan bool)
			go func() {
				inPoolAt(*dataDir+"/target", "256M", func(_ string, conn *Conn) { found <- conn.RemoteAddr().String(); <-over })
				close(ended)
			}()
			target.Behind, endPool = <-found, func() { close(over); <-ended }
		} else {
			startServer(sourceAddr(), "none.rdb")
		}
		listener, err := net.Listen("tcp", target.Addr)
		must(err)
		go target.relay(listener)
		askUntilAnswered("XGROUP", "CREATE", "x", "crew", 0, "MKSTREAM")
		for i := 0; i < 30; i += 3 {
			askUntilAnswered("EVAL", refill, 0, i)
		}
		go mirrorer.keep(60, "mirror", target.Addr, "--every", "0.3", "--replace")
		go backupKeeper.keep(58, "backup", *dataDir+"/backups", "--every", "0.7")
	}
}

// The instant that the target says it has, or zero; and whether its payments are those of one instant, no later than that.
func lookAtTarget() (instant time.Time, isWhole bool, seen any) {
	conn := dial(target.Behind)
	if conn == nil {
		return
	}
	defer conn.Close()
	purses := []any{"MGET", "payments", "sent"}
	for i := 0; i < purseCount; i++ {
		purses = append(purses, fmt.Sprint("purse", i))
	}
	commands := [][]any{{"MULTI"}, purses, {"LLEN", "journal"}, {"SELECT", 15}, {"GET", "ppool-mirror"}, {"EXEC"}}
	conn.send(commands...)
	for range commands {
		seen = conn.receive()
	}
	if replies, _ := seen.([]any); len(replies) == 4 {
		var mark struct{ Instant time.Time }
		text, _ := replies[3].([]byte)
		json.Unmarshal(text, &mark)
		values, total := replies[0].([]any), int64(0)
		for _, purse := range values[2:] {
			total += number(purse)
		}
		instant, isWhole = mark.Instant, total == 0 && number(values[0]) == number(replies[1]) && (mark.Instant.IsZero() || number(values[1]) <= mark.Instant.UnixMilli())
	}
	return
}

func targetIsOfOneInstant(d dice) {
	if instant, isWhole, seen := lookAtTarget(); !instant.IsZero() {
		instants.Add(1)
		expect(60, isWhole, "the target names an instant, and is not the pool as it was then", "%s", seen)
	}
	d.pause(10, 60)
}

// A write in doubt may still land, so only a pool that is the same before and after counts.
func compareCopies(dice) {
	settle(false)
	resting.Lock()
	defer resting.Unlock()
	sleep(2100) // the short times to live
	want, from := contents(pool.gateways[0].Addr, 7), time.Now()
	if !expect(60, until(40, func() bool { instant, _, _ := lookAtTarget(); return instant.After(from.Add(100 * time.Millisecond)) }), "the target gets no new instant in 40 s", "") {
		return
	}
	if !expect(58, until(40, func() bool { return lastPoint().After(from.Add(100 * time.Millisecond)) }), "a backup makes no point in 40 s", "") {
		return
	}
	got, at := contents(target.Behind, 7), now()
	if again := contents(pool.gateways[0].Addr, 7); fmt.Sprint(again) != fmt.Sprint(want) {
		note("the pool changed while its writers rested")
		return
	}
	expectCopy(60, "`mirror`", got, want)
	rests = append(rests, rest{at, want})
	say("  compared %d keys", len(want))
}

func lastPoint() (last time.Time) {
	text, _ := os.ReadFile(*outDir + "/backup.log")
	if at := strings.LastIndex(string(text), "backed up "); at >= 0 {
		word, _, _ := strings.Cut(string(text[at+len("backed up "):]), ": ")
		last, _ = time.Parse(time.RFC3339Nano, word)
	}
	return
}

func auditMirror() {
	defer endPool()
	compareCopies(dice{})
	askUntilAnswered("SET", "last", "write")
	want := contents(pool.gateways[0].Addr, 7)
	for _, p := range []*daemon{&mirrorer, &backupKeeper} {
		p.held.Lock()
		p.mayEnd.Store(true)
		p.signal(syscall.SIGTERM)
	}
	if expect(60, mirrorer.ends(30) && mirrorer.exitCode.Load() == 0, "`mirror` does not stop well", "exit code %d", mirrorer.exitCode.Load()) {
		out, err := ppool(30000, "promote", target.Addr)
		expect(60, err == nil, "a copy cannot be promoted after a planned stop", "%s", out)
		expectCopy(60, "a planned switch", contents(target.Behind, 7), want)
	}
	if note("the target was seen at an instant %d times, and compared at %d rests", instants.Load(), len(rests)); instants.Load() == 0 || len(rests) == 0 {
		trouble("the copies were never compared")
	}
	for i := len(rests) - 1; i >= 0; i -= 2 {
		inPoolAt(*dataDir+"/restored", "256M", func(file string, conn *Conn) {
			out, err := ppool(60000, "import", "--pool", file, *dataDir+"/backups", "--at", moment(rests[i].at))
			if expect(58, err == nil, "a point cannot be restored", "%s", out) {
				expectCopy(58, "`import --at`", contents(conn.RemoteAddr().String(), 7), rests[i].keys)
			}
		})
	}
}

func init() {
	workloads["medley"] = (*Client).medley
	faults["kill-mirror"] = func(d dice) {
		for _, p := range []*daemon{&mirrorer, &backupKeeper} {
			p.signal(syscall.SIGKILL)
			d.pause(500, 2000)
		}
	}
	faults["stop-mirror"] = func(d dice) {
		p := []*daemon{&mirrorer, &backupKeeper}[d.Intn(2)]
		for i := 0; i < 4; i++ {
			p.signal(syscall.SIGSTOP)
			d.pause(20, 50<<d.Intn(7))
			p.signal(syscall.SIGCONT)
			d.pause(100, 700)
		}
	}
	faults["cut-target"] = func(d dice) { // answers are lost, and the link then breaks
		for i := 0; i < 5; i++ {
			lift := rule{target, nil, d.coin(), true, "hold", 0}.impose()
			d.pause(100, 600)
			ask(target.Behind, "CLIENT", "KILL", "TYPE", "normal")
			lift()
			d.pause(100, 600)
		}
	}
	faults["promote"] = func(d dice) { // the mirror is dead, paused or at work
		mirrorer.held.Lock()
		defer mirrorer.held.Unlock()
		d.pause(500, 2500)
		mirrorer.mayEnd.Store(true)
		mirrorer.signal([]syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP, syscall.SIGCONT}[d.Intn(3)])
		out, err := ppool(60000, "promote", target.Behind)
		say("  promote: %s", out)
		if err != nil {
			expect(60, strings.Contains(out, "full copy") || strings.Contains(out, "no mirror's copy"), "a copy cannot be promoted", "%s", out)
			mirrorer.signal(syscall.SIGKILL)
			mirrorer.ends(5)
			return
		}
		_, isWhole, seen := lookAtTarget()
		expect(60, isWhole, "a promoted copy is of no one instant", "%s", seen)
		mirrorer.signal(syscall.SIGCONT)
		if sleep(1500); !mirrorer.ends(0) { // one that had not yet claimed the target does so now, as --replace allows
			return
		}
		_, _, later := lookAtTarget()
		expect(60, fmt.Sprint(later) == fmt.Sprint(seen), "a mirror writes to a promoted copy", "%s, and then %s", seen, later)
	}
}
