// The scenarios that follow a script of their own.
package main

import (
	"bytes"
	"fmt"
	"os"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// So many new clients take steps, until the function that is returned is called.
func drive(count int, step func(*Client)) (stop func()) {
	var over atomic.Bool
	var running sync.WaitGroup
	for i := 0; i < count; i++ {
		running.Add(1)
		go func(c *Client) {
			defer running.Done()
			defer c.hangUp()
			for !over.Load() {
				step(c)
			}
		}(newClient())
	}
	return func() { over.Store(true); running.Wait() }
}

func slowLinks(seconds int) func(dice) {
	return func(d dice) {
		for _, eachWay := range []time.Duration{0, time.Millisecond, 3 * time.Millisecond} {
			injected("slow links")
			lift := rule{nil, nil, true, true, "delay", eachWay}.impose()
			if eachWay > time.Millisecond { // only one gateway is far away
				lift()
				lift = rule{nil, d.node("gateway"), true, true, "delay", eachWay}.impose()
			}
			sleep(int(*stretch * float64(seconds) * 1000 / 3))
			lift()
		}
	}
}

// All gateways but the first are far from the boxes, so a key can change twice while one of them looks at it.
func farGateways(d dice) {
	for _, eachWay := range []time.Duration{0, 2 * time.Millisecond, 8 * time.Millisecond} {
		injected("slow links")
		var lifts []func()
		for _, n := range pool.gateways[1:] {
			lifts = append(lifts, rule{nil, n, true, true, "delay", eachWay}.impose())
		}
		sleep(int(*stretch * 9000))
		for _, lift := range lifts {
			lift()
		}
	}
}

func raceForSeats(count int) {
	racers := make([]*Client, 300)
	for i := range racers {
		racers[i] = newClient()
		racers[i].do(get(cold(0)))
		defer racers[i].hangUp()
	}
	for ; count > 0; count-- {
		var winners, doubts atomic.Int64
		seat := fmt.Sprint("q", lastKey.Add(1), "small")
		parallel(len(racers), len(racers), func(i int) {
			o := &Op{Cmd: "nx", Key: seat, New: ids{fresh(0)}}
			if racers[i].do(o); o.Err != "" {
				doubts.Add(1)
			}
			winners.Add(o.N)
		})
		expect(8, winners.Load() == 1 || winners.Load() == 0 && doubts.Load() > 0, "a seat has no single winner", "%d of 300 got %s", winners.Load(), seat)
	}
}

// 25 MiB are sent before any answer is read. Each increment that is answered counts once, and one that is refused not at all.
func longPipeline(dice) {
	const count = 6400
	conn, filler := dial(pool.gateways[0].Addr), strings.Repeat(".", 4096)
	defer conn.Close()
	conn.call("CLIENT", "PATIENT", "ON")
	var commands [][]any
	for i := 0; i < count; i++ {
		commands = append(commands, []any{"INCR", "long"}, []any{"ECHO", filler})
	}
	injected("long pipeline")
	conn.SetDeadline(time.Now().Add(60 * time.Second))
	if _, err := conn.Write(encode(commands...)); !expect(17, err == nil, "a gateway stops taking a long pipeline", "%v", err) {
		return
	}
	for i := int64(1); i <= count; i++ {
		conn.SetDeadline(time.Now().Add(20 * time.Second))
		sum, echo := conn.receive(), conn.receive()
		if !expect(17, sum == i && fmt.Sprintf("%s", echo) == filler, "a long pipeline is not answered in order", "increment %d: %v, %.60s", i, sum, echo) {
			return
		}
	}
	sum := ask(pool.gateways[1].Addr, "GET", "long")
	expect(16, fmt.Sprintf("%s", sum) == fmt.Sprint(count), "a long pipeline is not applied once", "%s of %d", sum, count)
}

func calm(dice) {
	defer serving(29, "nothing is wrong", anyCall)()
	sleep(int(*stretch * 15000))
	raceForSeats(20)
}

func oneOut(d dice) {
	for way, how := range isolations {
		injected("one box " + how)
		close := serving(22, "one box is "+how+", and returns", anyCall)
		back := isolateBy(way, d.node("box"))
		sleep(3500)
		back()
		settle(false)
		sleep(2200)
		close()
	}
	injected("wipe")
	close := serving(22, "one box returns empty", anyCall)
	faults["wipe"](d)
	settle(false)
	sleep(2200)
	close()
	for way, how := range isolations[:2] {
		injected("one gateway " + how)
		close := serving(24, "one gateway is "+how, anyCall)
		back := isolateBy(way, d.node("gateway"))
		sleep(3500)
		back()
		sleep(1000)
		close()
	}
}

func afterPower(d dice) {
	for _, how := range []string{"the third box is absent", "the third box is cut off", "the third box's links take 0.3 s each way", "the third box takes 0.7 s over each large read"} {
		injected("power loss")
		nodes := append(d.shuffled("box"), role("witness")...)
		killAll(nodes)
		third, back := nodes[0], nodes[0].start
		if strings.Contains(how, "cut off") {
			back = rule{third, nil, true, true, "hold", 0}.impose()
		} else if strings.Contains(how, "links") {
			back = delayed(third, 300*time.Millisecond).impose()
		} else if strings.Contains(how, "large") {
			back = rule{third, nil, false, true, "laboured", 700 * time.Millisecond}.impose()
		}
		if startAll(nodes[1:]); !strings.Contains(how, "absent") {
			third.start()
		}
		servedAgain(how)
		back()
		settle(false)
	}
}

// No disk is old here, so none may be doubted: one box is lost, and others restart in every order.
func intact(d dice) {
	without := func(lost *Node) (others []*Node) {
		for _, n := range role("") {
			if n != lost {
				others = append(others, n)
			}
		}
		return
	}
	for _, way := range []struct {
		how string
		do  func(lost, other *Node)
	}{
		{"two boxes die, and one returns", func(lost, other *Node) { killAll([]*Node{lost, other}); sleep(1000) }},
		{"one box is lost, and then the machine of another and the mender", func(lost, other *Node) {
			lost.kill(nil)
			sleep(3000)
			killAll(append(role("mender"), other))
		}},
		{"the power fails over two seconds, and the last box is lost", func(lost, other *Node) {
			other.kill(nil)
			sleep(1000)
			killAll(without(lost))
			sleep(1000)
			lost.kill(nil)
		}},
		{"the power fails at the mender first, and one box is lost", func(lost, other *Node) {
			killAll(append(role("mender"), other))
			sleep(1000)
			killAll(role(""))
		}},
	} {
		injected("power loss")
		nodes := d.shuffled("box")
		way.do(nodes[0], nodes[1])
		startAll(without(nodes[0]))
		servedAgain(way.how)
		nodes[0].start()
		settle(false)
	}
}

// "A witness-only box that is down stops no call while all other boxes are up."
func witnessOut(d dice) {
	defer serving(22, "only the witness fails", anyCall)()
	for way, how := range isolations {
		injected("the witness " + how)
		back := isolateBy(way, d.node("witness"))
		sleep(2500)
		back()
		sleep(1000)
	}
	for _, name := range []string{"wipe-witness", "old-witness"} {
		injected(name)
		faults[name](d)
		sleep(2200)
	}
}

func racks(d dice) {
	for rack := 0; rack < sc.racks; rack++ {
		var in, others []*Node
		for i, n := range role("box") {
			if i*sc.racks/sc.boxes == rack {
				in = append(in, n)
			} else {
				others = append(others, n)
			}
		}
		injected("one rack killed")
		close := serving(22, "one rack is out", anyCall)
		killAll(in)
		sleep(3000)
		close()
		injected("power loss")
		restart(append(others, role("witness")...))
		servedAgain(fmt.Sprintf("a rack with %d of the 4 boxes stays out", len(in)))
		startAll(in)
		settle(false)
		sleep(2200)
	}
}

// Which boxes have a copy of each key, from the bytes in their files.
func locate() map[string]map[*Node]bool {
	where := map[string]map[*Node]bool{}
	for _, n := range role("box") {
		region, _ := os.ReadFile(n.File)
		for _, found := range regexp.MustCompile(`<([cx][0-9:]+)>`).FindAllSubmatch(region, -1) {
			key := string(found[1])
			if where[key] == nil {
				where[key] = map[*Node]bool{}
			}
			where[key][n] = true
		}
	}
	return where
}

func twoOut(d dice) {
	for round := 0; round < 3; round++ {
		first := int(lastKey.Add(60)) - 59
		bank := func(i int) string { return fmt.Sprint("x", first+i) }
		insist(60, func(i int) *Op { return fill("mset", bank(i)) })
		sleep(300)
		where := locate()
		var pair []*Node
		for _, n := range d.shuffled("box") {
			if where[cold(round)][n] {
				pair = append(pair, n)
			}
		}
		boxesOut := func(want bool) func(*Op) bool {
			return func(o *Op) bool {
				has := where[cell(o.Key, o.Cell)]
				return (o.Cmd == "get" || o.Cmd == "set") && len(has) == 3 && (has[pair[0]] && has[pair[1]]) == want
			}
		}
		stop := drive(24, func(c *Client) { c.bankOn(bank(c.rng.Intn(60)), new(slot)) })
		sleep(500)
		injected("two boxes out")
		a, b := isolateBy(round, pair[0]), isolate(d, pair[1])
		sleep(100)
		refusing := open(&window{promise: 21, name: "two of a key's boxes are out", covers: boxesOut(true), refuse: true})
		stop()
		plain := serving(21, "two boxes are out, but at most one of this key's", func(o *Op) bool { return o.Key[0] == 'c' && boxesOut(false)(o) })
		touched := serving(21, "two boxes are out, but at most one of this key's, which was in a transaction", func(o *Op) bool { return o.Key[0] == 'x' && boxesOut(false)(o) })
		parallel(320, 320, func(i int) {
			c := newClient()
			defer c.hangUp()
			if i < 240 {
				c.do(&Op{Cmd: "get", Key: bank(i / 4), Cell: i % 4})
			} else {
				c.do(c.getOrSet(cold(i - 240)))
				c.do(c.getOrSet(cold(i)))
			}
		})
		refusing()
		plain()
		touched()
		a()
		b()
		settle(false)
	}
}

func calmChanges(d dice) {
	defer serving(32, "boxes change, and nothing fails", anyCall)()
	for _, name := range []string{"add", "replace", "drain"} {
		injected(name)
		faults[name](d)
	}
	sleep(2200)
}

// Each round damages the same box, so no bucket is ever damaged on two. All boxes are up.
func sectors(how func(dice, *Node)) func(dice) {
	return func(d dice) {
		n := d.node("box")
		for round := 0; round < int(*stretch*6); round++ {
			n.takeImage()
			sleep(1500)
			if injected(sc.name); round%2 == 0 {
				how(d, n)
			} else {
				n.kill(func() { how(d, n) })
				n.start()
			}
			restart(role("gateway"))
			crew(2*sc.cold, func(c *Client, i int) { c.do(get(cold(i % sc.cold))) })
		}
	}
}

// Sectors of one box go back by a few milliseconds, again and again, so that it may vote for two rivals. All boxes are up.
func lapses(d dice) {
	n := d.node("box")
	for end := now() + int64(*stretch*30e9); now() < end; d.pause(20, 200) {
		image, err := os.ReadFile(n.File)
		must(err)
		must(os.WriteFile(n.File+".old", image, 0o600))
		injected("lapse")
		revert(d, n)
	}
}

func reuse(d dice) {
	defer serving(27, "the pool is under 80% full", func(o *Op) bool { return o.Err == "" || o.Err == "OOM" })()
	for _, name := range []string{"long-pause", "kill-gateways", "long-hold", "long-pause", "kill-gateways"} {
		injected(name)
		faults[name](d)
	}
	var report struct {
		Live   float64 `json:"live_bytes"`
		Leaked int     `json:"leaked_bytes"`
	}
	out, _ := ppool(20000, "check", "--json")
	decode(out, &report)
	share := report.Live / status().Capacity
	if say("the pool is %.0f%% full", 100*share); share < 0.5 || share > 0.8 {
		trouble("the pool is %.0f%% full", 100*share)
	}
}

// Writes new keys, and then the smallest there are, until so many have been refused for space. Returns those that may be there.
func fillUp(refusals int64) (keys []string) {
	var lock sync.Mutex
	for _, suffix := range []string{"", "small"} {
		var refused atomic.Int64
		stop := drive(16, func(c *Client) {
			o := set(fmt.Sprint("f", lastKey.Add(1), suffix))
			if c.do(o); o.Err == "OOM" {
				refused.Add(1)
			} else {
				lock.Lock()
				keys = append(keys, o.Key)
				lock.Unlock()
			}
		})
		filled := until(40, func() bool { return refused.Load() >= refusals })
		if stop(); !filled {
			panic("the pool does not fill")
		}
	}
	say("refusing after %d more keys: %+v", len(keys), status())
	return
}

func noMeta(d dice) {
	const tags, doomed = 200, 200 * 40 // each expires at a time of its own, so that its tag is written again and again
	deadline := (now()/1e9 + 10) * 1e9
	hold := func(i int) string { return fmt.Sprintf("e%d{%d}small", i, i%tags) }
	insist(doomed, func(i int) *Op { o := set(hold(i)); o.Deadline = deadline + int64(i)*1e6; return o })
	meta := d.node("meta")
	injected("kill-meta")
	meta.kill(nil)
	writes := serving(25, "meta is down", func(o *Op) bool { return !o.reads() && o.Err != "OOM" })
	reads := serving(25, "meta is down", func(o *Op) bool { return o.reads() })
	puts := func() (done int) {
		c := newClient()
		for i := 0; i < 100; i++ {
			if c.do(set(cold(i))) {
				done++
			}
		}
		return
	}
	expect(25, puts() == 100, "puts stop as soon as meta is down", "some of the first 100 failed")
	fillUp(32)
	injected("kill-gateways")
	faults["kill-gateways"](d)
	time.Sleep(time.Duration(deadline - now()))
	limit := now() + 10e9
	crew(doomed, func(c *Client, i int) {
		if time.Sleep(time.Duration(deadline + int64(i+5)*1e6 - now())); now() < limit {
			c.do(get(hold(i)))
		}
	})
	writes()
	reads()
	injected("one box killed")
	reads = serving(25, "meta is down, and one box", func(o *Op) bool { return o.reads() && o.Key[0] == 'c' })
	back := isolateBy(0, d.node("box"))
	sleep(3500)
	reads()
	back()
	meta.start()
	dropFillers(25)
}

// Deletes the keys of fillUp. Writes must then be taken again.
func dropFillers(promise int) {
	_, byKey := record()
	var keys []string
	for _, key := range sorted(byKey) {
		if key[0] == 'f' && !byKey[key][0].refused() {
			keys = append(keys, key)
		}
	}
	failed := each(len(keys), 15, func(i int) *Op { return &Op{Cmd: "del", Key: keys[i]} })
	if failed == nil {
		failed = each(sc.cold, 15, func(i int) *Op { return set(cold(i)) })
	}
	expect(promise, failed == nil, "the pool does not take writes again", "%v", failed)
}

func full(d dice) {
	const each = 24
	name := func(kind string, i int) string { return fmt.Sprint(kind, 1000000+i) }
	insist(3*each, func(i int) *Op { return fill("hset", name("h", i)) })
	insist(3*each, func(i int) *Op { return fill("mset", name("v", i)) })
	insist(3*each, func(i int) *Op { return fill("mset", name("w", i)) })
	written := make([]*Op, 3*each)
	insist(3*each, func(i int) *Op { written[i] = set(name("r", i)); return written[i] })
	conn, bulk := dial(pool.gateways[0].Addr), []any{"DEL"}
	for i := 0; i < 1000; i++ {
		bulk = append(bulk, fmt.Sprint("bulk", i))
		conn.call("SET", bulk[i+1], strings.Repeat(".", 2000))
	}
	injected("full pool")
	fillUp(48)
	stop := drive(4, func(c *Client) { c.do(set(fmt.Sprint("f", lastKey.Add(1), c.one("small x")))) }) // these take what the deletes free
	close := serving(26, "the pool is full", func(o *Op) bool { return o.reads() || o.deletes() || o.Cmd == "clear" || o.Cmd == "exec" })
	crew(each, func(c *Client, i int) {
		for _, o := range []*Op{
			readAll(name("h", i)), readAll(name("v", i)), readAll(name("w", i)),
			{Cmd: "mdel", Key: name("h", i), Writes: 1}, {Cmd: "mdel", Key: name("w", i), Writes: 3}, {Cmd: "exec", Key: name("w", each+i), Writes: all4},
			{Cmd: "del", Key: name("v", i)}, {Cmd: "mdel", Key: name("v", each+i), Writes: 6}, {Cmd: "exec", Key: name("v", 2*each+i), Writes: 3},
			{Cmd: "mdel", Key: name("h", each+i), Writes: all4}, {Cmd: "clear", Key: name("h", 2*each+i)},
			{Cmd: "del", Key: name("r", i)}, {Cmd: "getdel", Key: name("r", each+i)}, {Cmd: "delifeq", Key: name("r", 2*each+i), Old: written[2*each+i].New},
		} {
			c.do(o)
		}
	})
	reply := conn.call(bulk...)
	expect(26, reply == int64(1000), "the pool is full: a DEL of 1,000 keys is refused", "%v", reply)
	stop()
	dropFillers(26)
	close()
}

func hotKeys(d dice) {
	phase := func(name string, eachWay time.Duration, clients int, key, commands string) {
		injected("slow links")
		defer rule{nil, nil, true, true, "delay", eachWay}.impose()()
		var calls, failures, longest atomic.Int64
		close := serving(30, fmt.Sprintf("%s, by %d clients, at %v a round trip", name, clients, 2*eachWay), func(o *Op) bool { return o.reads() || !strings.Contains(name, "overload") })
		stop := drive(clients, func(c *Client) {
			o := &Op{Cmd: c.one(commands), Key: key}
			if strings.Contains(name, "6 gateways") {
				c.gateway %= 6
			}
			if o.Cmd == "set" {
				o = set(key)
			}
			if c.do(o); o.Ret-o.Call > longest.Load() {
				longest.Store(o.Ret - o.Call)
			}
			if calls.Add(1); o.Err != "" {
				failures.Add(1)
			}
			sleep(5)
		})
		sleep(int(*stretch * 5000))
		stop()
		close()
		note("%s, by %d clients at %v a round trip: %d calls, %d failed, the slowest in %d ms", name, clients, 2*eachWay, calls.Load(), failures.Load(), longest.Load()/1e6)
	}
	phase("gets and puts", 10*time.Millisecond, 96, "z1", "get set")
	phase("increments", 10*time.Millisecond, 96, "n1", "incr incr count")
	phase("other changes", 4*time.Millisecond, 24, "n2", "incr-float incr-script")
	phase("other changes through 6 gateways", 10*time.Millisecond, 120, "n5", "incr-float incr-script")
	phase("gets during an overload of other changes", 15*time.Millisecond, 96, "n6", "incr-float count")
	phase("changes of a hash", 2*time.Millisecond, 300, "m3", "incr incr count")
	phase("increments among other changes", 2*time.Millisecond, 48, "n4", "incr incr-float count")
	defer rule{nil, nil, true, true, "delay", 2 * time.Millisecond}.impose()()
	defer serving(30, "300 race for a seat", anyCall)()
	raceForSeats(5)
}

// Finds keys that share a bucket, which SCAN with a COUNT of 1 gives away.
func findNeighbours(dice) {
	conn := dial(pool.gateways[0].Addr)
	defer conn.Close()
	for i := 0; i < 1200; i++ {
		conn.call("SET", fmt.Sprint("b", i), "")
	}
	for cursor := "0"; ; {
		page := conn.call("SCAN", cursor, "COUNT", 1, "MATCH", "b*").([]any)
		if keys := page[1].([]any); len(keys) >= 2 {
			name := fmt.Sprint("b", 10000+len(spares))
			neighbours.Store(name, [4]string{string(keys[0].([]byte)), string(keys[1].([]byte)), name + ":2", name + ":3"})
			spares <- name
		}
		if cursor = string(page[0].([]byte)); cursor == "0" {
			break
		}
	}
	for i := 0; i < 1200; i++ {
		conn.call("DEL", fmt.Sprint("b", i))
	}
	if say("%d pairs share a bucket", len(spares)); len(spares) < 20 {
		trouble("found only %d pairs of keys that share a bucket", len(spares))
	}
}

func takeover(d dice) {
	for way, how := range isolations[:2] {
		nodes := d.shuffled("gateway")
		_, port, _ := strings.Cut(nodes[0].Addr, ":")
		listed := func() (is bool) {
			for _, n := range nodes[1:] {
				slots, _ := ask(n.Addr, "CLUSTER", "SLOTS").([]any)
				for _, run := range slots {
					is = is || fmt.Sprint(run.([]any)[2].([]any)[1]) == port
				}
			}
			return
		}
		if !until(15, listed) {
			trouble("%s has no hash slots", nodes[0].Name)
		}
		injected("one gateway " + how)
		back, from := isolateBy(way, nodes[0]), now()
		expect(24, until(3, func() bool { return !listed() }), "a gateway that is "+how+" keeps its hash slots for 3 s", "%s", nodes[0].Name)
		say("  its hash slots were taken over in %.1f s", float64(now()-from)/1e9)
		back()
	}
}

var exportedBanks, restored int

// Exports, and imports into a new pool. What that pool holds goes on the record as reads that lasted as long as the export.
func export(d dice) {
	d.pause(1500, 2500)
	dir, file, from := *dataDir+"/restored", *dataDir+"/backup", now()
	os.Remove(file)
	if out, err := ppool(20000, "export", "--threads", fmt.Sprint(1<<d.Intn(3)), "--depth", fmt.Sprint(8<<d.Intn(5)), file); err != nil {
		say("  the export failed: %s", out)
		return
	}
	to := now()
	up := command(binaryPath, "up", "--dir", dir, "--port", "0", "--box-size", "64M", "--gateway-threads", "1", "--box-threads", "1")
	var printed bytes.Buffer
	ready, _ := up.StdoutPipe()
	up.Stderr = &printed
	must(up.Start())
	defer func() { up.Process.Signal(syscall.SIGTERM); up.Wait(); os.RemoveAll(dir) }()
	line := make([]byte, 300)
	ready.Read(line)
	conn := dial(string(regexp.MustCompile(`127\.0\.0\.1:\d+`).Find(line)))
	if conn == nil {
		trouble("a second pool did not start")
		return
	}
	defer conn.Close()
	info, _ := os.Stat(file)
	expect(40, info.Mode().Perm() == 0o600, "an export is open to others", "%v", info.Mode())
	content, _ := os.ReadFile(file)
	content[d.Intn(len(content))] ^= 1 << d.Intn(8)
	must(os.WriteFile(file+".damaged", content, 0o600))
	_, err := ppool(20000, "import", "--pool", dir+"/pool.toml", file+".damaged")
	size := conn.call("DBSIZE")
	expect(36, err != nil && size == int64(0), "a damaged export is imported", "%v, and %v keys", err, size)
	importing := []string{"import", "--threads", "4", "--pool", dir + "/pool.toml", file}
	limit := []int{20 + d.Intn(300), 20000}[d.Intn(2)]
	out, err := ppool(limit, importing...)
	if limit < 20000 && fmt.Sprint(err) == "signal: killed" {
		injected("import killed")
		if _, err := os.Stat(file + ".progress"); err == nil {
			importing = append(importing, "--resume")
			injected("import resumed")
		}
		out, err = ppool(20000, importing...)
	}
	if !expect(36, err == nil, "an export cannot be imported", "%s", out) {
		return
	}
	ghosts, _ := conn.call("KEYS", "ghost*").([]any)
	expect(36, len(ghosts) == 0, "an export holds a key of a transaction that never committed", "%s", ghosts)
	_, byKey := record()
	c := newClient()
	var all, members []*Op
	for _, key := range sorted(byKey) {
		if key[0] == 'y' || key[0] == 'u' {
			members = append(members, &Op{Cmd: "get", Key: key, Client: c.id, Call: from, Ret: to, Exported: true})
			continue
		}
		reads, total, present := []*Op{readAll(key)}, uint64(0), 0
		if key[0] == 'x' {
			reads = []*Op{get(key), {Cmd: "get", Key: key, Cell: 1}, {Cmd: "get", Key: key, Cell: 2}, {Cmd: "get", Key: key, Cell: 3}}
		}
		for _, o := range reads {
			o.Client, o.Call, o.Ret, o.Exported = c.id, from, to, true
			if o.answer(conn.call(o.commands()[0]...)); key[0] == 'l' {
				o.Amount, o.Items = 0, append(elements(key, conn.call("LRANGE", sink(key), 0, -1)), elements(key, conn.call("LRANGE", key, 0, -1))...)
			}
			if total += o.Got[o.Cell] & 0xffff; o.Got[o.Cell] != 0 {
				present++
			}
		}
		if ops := byKey[key]; key[0] == 'x' {
			expect(36, present == 0 || present == 4 && total == 400, "accounts under several tags do not add up in an export", "%d accounts of %s hold %d, not 400", present, key, total)
			if ops[0].Call < to && ops[len(ops)-1].Ret > from {
				exportedBanks++
			}
		}
		all = append(all, reads...)
	}
	for all = append(all, members...); len(members) > 0; { // too many to ask for one at a time
		batch := members[:smaller(200, int64(len(members)))]
		var commands [][]any
		for _, o := range batch {
			commands = append(commands, o.commands()...)
		}
		conn.send(commands...)
		for _, o := range batch {
			o.answer(conn.receive())
		}
		members = members[len(batch):]
	}
	atOneInstant(all, byKey)
	c.remember(all...)
	checked(36, len(all))
	restored++
	say("  an export was read back")
}

// An export's instant cannot lie before the call that wrote any of its values. So no value in it may have been replaced by then.
func atOneInstant(reads []*Op, byKey map[string][]*Op) {
	earliest := reads[0].Call
	for _, read := range reads {
		for _, o := range byKey[read.Key] {
			for i, id := range read.Got {
				if id > busy && id>>16 == o.New[i]>>16 {
					earliest = larger(earliest, o.Call)
				}
			}
		}
	}
	expect(36, earliest <= reads[0].Ret, "an export holds a write that was sent after its end", "by %d ms", (earliest-reads[0].Ret)/1e6)
	for _, read := range reads {
		read.Call = smaller(earliest, read.Ret)
	}
}

func planned(d dice) {
	former, _ := os.ReadFile(poolFile())
	must(os.WriteFile(*dataDir+"/former.toml", former, 0o600))
	close := serving(37, "one node restarts at a time", anyCall)
	for _, args := range [][]string{{"change-secret"}, {"change-secret", "--finish"}} {
		injected("change-secret")
		if out, err := ppool(20000, args...); !expect(37, err == nil, "change-secret fails", "%s", out) {
			return
		}
		for _, n := range role("") {
			if injected("restart"); n.Role == "gateway" {
				took := n.terminate()
				expect(37, took < 11e9, "a gateway outlives SIGTERM", "by %d s", took/1e9)
			}
			restart([]*Node{n})
			sleep(600)
			settle(false)
		}
	}
	sleep(2200)
	close()
	out, err := ppool(5000, "put", "--pool", *dataDir+"/former.toml", "former", "secret")
	expect(37, err != nil && ask(pool.gateways[0].Addr, "GET", "former") == nil, "the former secret still works", "%s", out)
}

// If an old disk was believed, the third box shows that when it returns. Then `status` and `check` must say so.
func lossIsReported() {
	_, byKey := record()
	for _, ops := range byKey {
		if judge(ops) == illegal {
			sleep(10000)
			out, err := ppool(30000, "check")
			expect(6, err != nil && !status().Healthy, "writes were lost, and 10 s after the third box is back `status` or `check` sees nothing", "%s", out)
			return
		}
	}
}

// What is left to ask once a scenario's faults are over.
func conclude() {
	switch sc.name {
	case "collections", "collections-disks":
		auditCollections()
	case "collections-export":
		if auditCollections(); restored == 0 {
			trouble("no export ended well")
		}
	case "power":
		if note("the power losses dropped %d words that had not been synced", droppedWords.Load()); droppedWords.Load() == 0 {
			trouble("no power loss dropped anything")
		}
	case "growth":
		buckets := status().Buckets
		note("the index has %d buckets at the end, for %d new keys", buckets, len(grown.keys))
		expect(33, buckets*4 >= len(grown.keys), "the index does not keep up with the keys", "%d buckets", buckets)
	case "export":
		if note("%d sets of accounts under several tags were in use during an export", exportedBanks); exportedBanks == 0 {
			trouble("no export ended well while accounts were in use")
		}
	case "same-corner":
		lossIsReported()
	case "tls":
		expect(42, overheard.Load() == 0, "values cross a link with TLS in the clear", "%d times", overheard.Load())
	case "wake", "vm-pause", "creep":
		holdsWereMade()
	case "hostile":
		note("%d bits were flipped on the way to or from a box", garbled.Load())
	case "clocks":
		logs, _ := os.ReadFile(*outDir + "/gateway0.log")
		for _, n := range pool.gateways[1:] {
			more, _ := os.ReadFile(*outDir + "/" + n.Name + ".log")
			logs = append(logs, more...)
		}
		if !bytes.Contains(logs, []byte("clock")) {
			trouble("no gateway noticed a wrong clock, so perhaps none had one")
		}
	case "reuse":
		var report struct {
			Leaked int `json:"leaked_bytes"`
		}
		var out string
		expect(27, until(20, func() bool {
			out, _ = ppool(20000, "check", "--json")
			return decode(out, &report) && report.Leaked == 0
		}), "space does not come back", "%s", out)
	}
}
