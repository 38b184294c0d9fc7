// The faults. Each undoes itself. A round runs some at once, of which at most one loses data and one changes the boxes.
package main

import (
	"bytes"
	"fmt"
	"math/rand"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

type dice struct{ *rand.Rand }

func (d dice) fork() dice         { return dice{rand.New(rand.NewSource(d.Int63()))} }
func (d dice) pause(from, to int) { sleep(from + d.Intn(to-from)) }
func (d dice) coin() bool         { return d.Intn(2) == 0 }

func (d dice) node(of string) *Node {
	n := d.shuffled(of)[0]
	say("  picks %s", n.Name)
	return n
}

func (d dice) shuffled(of string) []*Node {
	nodes := role(of)
	d.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

const (
	process   = "kill-box stop-box kill-gateway stop-gateway kill-meta stop-meta kill-mender stop-mender "
	crash     = "kill-boxes late-box handover kill-gateways stutter rolling "
	network   = "cut split jitter reset "
	witness   = "kill-witness stop-witness wipe-witness old-witness "
	outages   = "kill-gateway stop-box cut-gateway kill-box stop-gateway split kill-gateways cut stutter reset kill-boxes "
	following = "kill-follow kill-box stop-follow kill-boxes drop-follow reset handover cut stop-box "
	members   = "add drain replace replace-dead "
	losses    = "wipe zeroed power-wipe power-lose ambush-empty old ambush-old flip scribble ambush-damaged sectors replace-dead power-cut-wipe " +
		"wipe-witness old-witness ambush-last-moment ambush-blind ambush-blackout ambush-new-notes"
	damages = "flip scribble ambush-damaged sectors zeroed"
)

var faults = map[string]func(dice){
	"stutter": func(d dice) {
		for i := 0; i < 40; i++ {
			n := d.shuffled("")[0]
			n.freeze()
			d.pause(5, 120)
			n.resume()
		}
	},
	"kill-gateways": func(d dice) {
		for i := 0; i < 8; i++ {
			restart(role("gateway"))
			d.pause(50, 400)
		}
	},
	"kill-boxes": func(d dice) { // again during recovery, and at times with every other node
		for again := d.Intn(4); again >= 0; again-- {
			nodes := [][]*Node{role("box"), allBoxes(), role("")}[d.Intn(3)]
			killAll(nodes)
			d.pause(0, 400)
			startAll(nodes)
			d.pause(20, 1200)
		}
	},
	"late-box": func(d dice) { // all boxes die, and one returns late
		nodes := d.shuffled("box")
		killAll(nodes)
		startAll(nodes[1:])
		d.pause(4500, 6000)
		nodes[0].start()
	},
	"rolling": func(d dice) { // each box in turn, as soon as the last one listens, caught up or not
		for laps, gap := 1+d.Intn(3), 1+d.Intn(1<<d.Intn(10)); laps > 0; laps-- {
			for _, n := range d.shuffled("box") {
				restart([]*Node{n})
				until(5, n.listens)
				d.pause(0, gap)
			}
		}
	},
	"handover": func(d dice) { // write without C, then go on without A
		nodes := d.shuffled("box")
		c := isolate(d, nodes[0])
		d.pause(1000, 2000)
		a := isolate(d, nodes[1])
		c()
		d.pause(3000, 4500)
		a()
	},
	"long-pause": func(d dice) { // long enough for a small pool to be used over
		n := d.node("gateway")
		n.freeze()
		d.pause(7000, 9000)
		n.resume()
	},
	"long-hold": func(d dice) { // a gateway's frames arrive after the pool has been used over
		defer rule{nil, d.node("gateway"), d.coin(), true, "hold", 0}.impose()()
		d.pause(7000, 9000)
	},

	"cut": func(d dice) { way := d.Intn(3); hold(d, rule{d.node("box"), nil, way != 0, way != 1, "hold", 0}) },
	"cut-gateway": func(d dice) { // from all boxes, but not from its clients or the other gateways
		way := d.Intn(3)
		hold(d, rule{nil, d.node("gateway"), way != 0, way != 1, "hold", 0})
	},
	"split": func(d dice) { // each server loses another box
		var rules []rule
		for _, peer := range role("") {
			if way := d.Intn(3); !peer.isBox() {
				rules = append(rules, rule{d.shuffled("box")[0], peer, way != 0, way != 1, "hold", 0})
			}
		}
		hold(d, rules...)
	},
	"jitter": func(d dice) {
		hold(d, rule{d.node("box"), nil, true, true, "jitter", 0}, rule{d.node("box"), nil, true, true, "jitter", 0})
	},
	"reset":  func(d dice) { hold(d, rule{d.node("box"), nil, true, true, "reset", 0}) },
	"garble": func(d dice) { way := d.coin(); hold(d, rule{nil, nil, way, !way, "garble", 0}) },

	"power-cut": func(d dice) {
		for again := d.Intn(2); again >= 0; again-- {
			cutPower(d)
			startAll(role(""))
			d.pause(100, 1500)
		}
	},
	"power-cut-wipe": func(d dice) { // only what two boxes had flushed is sure to be left
		cutPower(d)
		n := d.node("box")
		os.Remove(n.File + ".durable")
		n.wipe()
		startAll(role(""))
	},
	"power-wipe": func(d dice) {
		killAll(allBoxes())
		d.node("box").wipe()
		startAll(allBoxes())
	},
	"power-lose": func(d dice) { // one box never returns; the others must serve every key before it is replaced
		nodes := append(d.shuffled("box"), role("witness")...)
		nodes[0].gone.Store(true)
		killAll(nodes)
		nodes[0].retire()
		startAll(nodes[1:])
		servedAgain("one box never returns")
		admin(d, "replace-box", nodes[0].Addr, newBox().Addr)
	},
	"wipe": func(d dice) { n := d.node("box"); n.wipe(); d.pause(0, 1500); n.start() },
	"zeroed": func(d dice) { // the file is there, but empty or all zero
		n, keepSize := d.node("box"), d.coin()
		n.damaged.Store(true)
		n.kill(func() {
			if info, err := os.Stat(n.File); err == nil && os.Truncate(n.File, 0) == nil && keepSize {
				os.Truncate(n.File, info.Size())
			}
		})
		n.start()
	},
	"old":            func(d dice) { n := d.node("box"); n.restoreImage(); d.pause(0, 1500); n.start() },
	"ambush-empty":   func(d dice) { ambush(d, nil, (*Node).wipe) },
	"ambush-old":     func(d dice) { ambush(d, nil, (*Node).restoreImage) },
	"ambush-damaged": func(d dice) { ambush(d, nil, func(n *Node) { n.kill(func() { flip(d, n) }) }) },
	"ambush-no-mender": func(d dice) { // the mender is paused from before the image until the box has gone back to it
		mender := d.node("mender")
		ambush(d, func(a *Node) { mender.freeze(); sleep(100); a.takeImage() }, func(a *Node) { a.restoreImage(); mender.resume() })
	},
	"ambush-no-catalog": func(d dice) { // the mender, too, comes back with an empty disk
		mender := d.node("mender")
		ambush(d, (*Node).takeImage, func(a *Node) {
			a.restoreImage()
			mender.kill(func() { os.Remove(*dataDir + "/catalog.redb") })
			mender.start()
		})
	},
	"ambush-no-servers": func(d dice) { // the same paused mender, and all who knew of the later writes die too
		mender := d.node("mender")
		ambush(d, func(a *Node) { mender.freeze(); sleep(100); a.takeImage() }, func(a *Node) { a.restoreImage(); forget(); mender.resume() })
	},
	"ambush-unseen": func(d dice) { unseen(d, func() {}) },
	"ambush-corner": func(d dice) { unseen(d, forget) },
	"ambush-paused": func(d dice) { // the box never restarts: it wakes with its file gone back in time
		ambush(d, (*Node).takeImage, func(a *Node) {
			must(command("dd", "conv=notrunc", "bs=1M", "if="+a.File+".old", "of="+a.File).Run())
			a.resume()
		})
	},
	"rollback": func(d dice) { // beyond the promises: the checks must fail. The images are of one instant, so nothing is left to tell by
		killAll(role(""))
		takeImages()
		startAll(role(""))
		settle(false)
		sleep(1500)
		killAll(role(""))
		for _, n := range allBoxes() {
			n.restoreImage()
		}
		os.Remove(*dataDir + "/catalog.redb")
		startAll(role(""))
		sleep(2000)
	},
	"ambush-blind": func(d dice) { // the witness is out too, and nobody is left who knew of the later writes
		var back func()
		ambush(d, (*Node).takeImage, func(a *Node) {
			back = isolate(d, d.node("witness"))
			a.restoreImage()
			forget()
		})
		back()
	},
	"ambush-blackout": func(d dice) { // every node that is not out restarts with the old disk
		ambush(d, (*Node).takeImage, func(a *Node) {
			others := append(append(append(role("witness"), role("mender")...), role("meta")...), role("gateway")...)
			killAll(others)
			a.restoreImage()
			os.Remove(*dataDir + "/catalog.redb")
			startAll(others)
		})
	},
	"ambush-last-moment": func(d dice) { // the image lacks only the last few writes
		nodes := d.shuffled("box")
		a, c := nodes[0], isolate(d, nodes[2])
		d.pause(1500, 2500)
		a.takeImage()
		for want, limit := acknowledged.Load()+1<<d.Intn(7), now()+5e9; acknowledged.Load() < want && now() < limit; {
			sleep(1)
		}
		a.freeze()
		b := isolate(d, nodes[1])
		a.restoreImage()
		forget()
		a.start()
		c()
		d.pause(3500, 4500)
		b()
	},
	"ambush-new-notes": func(d dice) { // the witness has lost its notes, and the mender has had time to renew them
		wipeWitness(d)
		sleep(5000)
		ambush(d, (*Node).takeImage, func(a *Node) { a.restoreImage(); forget() })
	},
	"wipe-witness": wipeWitness,
	"old-witness": func(d dice) {
		n := d.node("witness")
		n.takeImage()
		d.pause(500, 2500)
		n.restoreImage()
		n.start()
	},
	"flip":     func(d dice) { damage(d, flip) },
	"scribble": func(d dice) { damage(d, scribble) },
	"sectors":  func(d dice) { damage(d, misdirect) },

	"add": func(d dice) {
		if len(role("box")) < 7 {
			admin(d, "add-box", newBox().Addr)
		}
	},
	"drain": func(d dice) {
		if n := d.node("box"); len(role("box")) > 3 && admin(d, "drain-box", n.Addr) {
			n.retire()
		}
	},
	"replace": func(d dice) {
		if n := d.node("box"); admin(d, "replace-box", n.Addr, newBox().Addr) {
			n.retire()
		}
	},
	"replace-dead": func(d dice) { n := d.node("box"); n.retire(); admin(d, "replace-box", n.Addr, newBox().Addr) },

	"clock-step":   func(d dice) { wrongClock(d, d.node("gateway"), func(*Node) {}) },
	"clock-mender": func(d dice) { wrongClock(d, d.node("mender"), func(*Node) {}) },
	"clock-start":  func(d dice) { wrongClock(d, d.node("gateway"), func(n *Node) { restart([]*Node{n}) }) },
	"clock-paused": func(d dice) {
		n := d.node("gateway")
		n.freeze()
		wrongClock(d, n, func(n *Node) { d.pause(500, 2500); n.resume() })
	},
	"clock-jumpy": func(d dice) { // it steps again and again
		n := d.node("gateway")
		for i := 0; i < 24; i++ {
			n.setClock(d.skew())
			d.pause(5, 10<<d.Intn(7))
		}
		n.setClock(0)
	},
	"clock-suspend": func(d dice) { // a machine is suspended, which stops its steady clock, and every other time its wall clock too
		n, racers := pool.gateways[0], make([]*Client, 100)
		for i := range racers {
			racers[i] = newClient()
			racers[i].gateway = 0
			racers[i].do(get(cold(0)))
			defer racers[i].hangUp()
		}
		from := time.Now()
		n.freeze()
		sleep(6000)
		direction = -direction
		n.setClocks(-time.Since(from)*(direction+1)/2, n.steady-time.Since(from))
		time.AfterFunc(30*time.Millisecond, n.resume) // so these are the first commands that it sees
		parallel(len(racers), len(racers), func(i int) {
			o := set(fmt.Sprint("e", lastHold.Add(1), "small"))
			o.TTL = 5e9
			racers[i].do(o)
			racers[i].gateway = 1
			racers[i].do(get(o.Key))
		})
		sleep(1000)
		n.setClock(0)
	},
	"clock-pair": func(d dice) { // two gateways on one machine, which are still a minority
		nodes, by := d.shuffled("gateway")[:2], time.Hour
		for _, ahead := range []time.Duration{by, 0} {
			for _, n := range nodes {
				n.setClock(ahead)
			}
			sleep(8000)
		}
	},
	"clock-alone": func(d dice) { // a gateway with a fast clock is the first to start after all but the boxes have died
		n := d.node("gateway")
		killAll(append(append(role("gateway"), role("meta")...), role("mender")...))
		n.setClock(time.Hour)
		sleep(3000)
		n.start()
		sleep(4000)
		startAll(role(""))
		sleep(2000)
		n.setClock(0)
	},
	"wake":         func(d dice) { wake(d, false) },
	"vm-pause":     func(d dice) { wake(d, true) },
	"step-holds":   stepAndHold,
	"creep":        func(d dice) { creep(d, d.node("gateway"), 0.8) },
	"creep-fast":   func(d dice) { creep(d, d.node("gateway"), 4) },
	"creep-mender": func(d dice) { creep(d, d.node("mender"), 4) },
	"clock-creep": func(d dice) { // by small steps
		n := d.node("gateway")
		for i, step := 1, time.Duration(100+d.Intn(1400))*time.Millisecond; i < 100; i++ {
			n.setClock(time.Duration(i) * step)
			sleep(40)
		}
		n.setClock(0)
	},
}

func init() {
	for _, of := range []string{"box", "witness", "gateway", "meta", "mender", "etcd"} {
		of := of
		faults["kill-"+of] = func(d dice) { n := d.node(of); n.kill(nil); d.pause(0, 3000); n.start() }
		faults["stop-"+of] = func(d dice) { n := d.node(of); n.freeze(); d.pause(100, 3500); n.resume() }
	}
}

var isolations = []string{"killed", "paused", "cut off from requests", "cut off from replies", "slow"}

func isolate(d dice, n *Node) (back func()) {
	if sc.proxy && n.isBox() {
		return isolateBy(d.Intn(4), n)
	}
	return isolateBy(d.Intn(2), n)
}

func isolateBy(way int, n *Node) (back func()) {
	say("  %s is %s", n.Name, isolations[way])
	locked(func() { strikes = append(strikes, now()) })
	switch way {
	case 0:
		n.kill(nil)
		return n.start
	case 1:
		n.freeze()
		return n.resume
	case 4:
		return delayed(n, 400*time.Millisecond).impose()
	}
	return rule{n, nil, way == 2, way == 3, "hold", 0}.impose()
}

func hold(d dice, rules ...rule) {
	for _, r := range rules {
		defer r.impose()()
	}
	d.pause(1000, 4000)
}

// Only A and B have the latest writes. Then A loses them, and B is out.
func ambush(d dice, first, lose func(a *Node)) {
	nodes := d.shuffled("box")
	a, c := nodes[0], isolate(d, nodes[2])
	if d.pause(400, 800); first != nil {
		first(a)
	}
	before := acknowledged.Load()
	d.pause(1500, 2000)
	if until(5, func() bool { return acknowledged.Load() >= before+20 }); acknowledged.Load() == before {
		note("an ambush had no write to lose")
	}
	say("  %d writes since", acknowledged.Load()-before)
	a.freeze()
	b := isolate(d, nodes[1])
	lose(a)
	a.start()
	c()
	d.pause(5500, 7000)
	b()
}

// The mender loses the box just before the image is taken, as if it had gone down then. The servers write on.
func unseen(d dice, then func()) {
	var lift func()
	ambush(d, func(a *Node) {
		lift = rule{a, d.node("mender"), true, true, "hold", 0}.impose()
		sleep(100)
		a.takeImage()
	}, func(a *Node) { a.restoreImage(); then(); lift() })
}

func wipeWitness(d dice) { n := d.node("witness"); n.wipe(); d.pause(0, 1500); n.start() }

func forget() { restart(append(role("gateway"), role("meta")...)) }

// Each image is kept until it is used.
func takeImages() {
	for _, n := range allBoxes() {
		if _, err := os.Stat(n.File + ".old"); err != nil {
			n.takeImage()
		}
	}
	sleep(1500)
}

var droppedWords atomic.Int64

// Of what was not flushed, each box keeps nothing, or some pages, or some words.
func cutPower(d dice) {
	killAll([][]*Node{allBoxes(), role("")}[d.Intn(2)])
	for _, n := range allBoxes() {
		live, _ := os.ReadFile(n.File)
		durable, _ := os.ReadFile(n.File + ".durable")
		if len(live) == 0 || len(live) != len(durable) {
			continue
		}
		way, keep := d.Intn(4), false
		for at := 0; at < len(live); at += 8 {
			if at%4096 == 0 {
				keep = way == 0 && d.coin()
			}
			if !bytes.Equal(live[at:at+8], durable[at:at+8]) {
				if keep || way == 1 && d.coin() {
					copy(durable[at:at+8], live[at:])
				} else {
					droppedWords.Add(1)
				}
			}
		}
		must(os.WriteFile(n.File, durable, 0o600))
		must(os.WriteFile(n.File+".durable", durable, 0o600))
	}
}

// P23. Three seconds and a catch-up have been allowed for five times over.
func servedAgain(how string) {
	from := now()
	failed := each(sc.cold, 20, func(i int) *Op { return get(cold(i)) })
	expect(23, failed == nil, "keys stay closed for 20 s after a power loss, when "+how, "%v", failed)
	say("  read every key, or gave up, after %.1f s", float64(now()-from)/1e9)
}

// Damages one box, while it runs or while it is down. Gateways that have cached nothing then read every cold key.
func damage(d dice, how func(dice, *Node)) {
	n := d.node("box")
	if d.coin() {
		say("  while it runs")
		how(d, n)
	} else {
		n.kill(func() { how(d, n) })
		n.start()
	}
	restart(role("gateway")[:1])
	sleep(300)
	crew(sc.cold, func(c *Client, i int) { c.gateway = 0; c.do(get(cold(i))) })
}

func openDamaged(n *Node) (file *os.File, size int64) {
	n.damaged.Store(true)
	if file, err := os.OpenFile(n.File, os.O_RDWR, 0); err == nil {
		info, _ := file.Stat()
		return file, info.Size()
	}
	return nil, 0
}

// Flips bits in words that are not zero, anywhere or crowded towards the start, where the tables are.
func flip(d dice, n *Node) {
	file, size := openDamaged(n)
	defer file.Close()
	word, done, front, want := make([]byte, 8), 0, d.coin(), 10<<d.Intn(9)
	for try := 0; try < 200000 && done < want && size > 0; try++ {
		reach := size / 8
		if front {
			reach >>= d.Intn(12)
		}
		at := d.Int63n(reach) * 8
		if file.ReadAt(word, at); string(word) != "\x00\x00\x00\x00\x00\x00\x00\x00" {
			i := d.Int63n(8)
			file.WriteAt([]byte{word[i] ^ 1<<d.Intn(8)}, at+i)
			done++
		}
	}
	say("  flipped %d bits (front: %v)", done, front)
}

// Whole sectors of noise or of zeros, crowded towards the start.
func scribble(d dice, n *Node) {
	file, size := openDamaged(n)
	defer file.Close()
	sector, noise, count := make([]byte, 512), d.coin(), 4<<d.Intn(7)
	for i := 0; i < count && size > 0; i++ {
		if noise {
			d.Read(sector)
		}
		file.WriteAt(sector, (8+d.Int63n((size/512-8)>>d.Intn(8)))*512)
	}
	say("  overwrote %d sectors (noise: %v)", count, noise)
}

// A disk that writes to the wrong place: sectors of 4 KiB are overwritten by sectors near them.
func misdirect(d dice, n *Node) {
	file, size := openDamaged(n)
	defer file.Close()
	from, to, zero, done := make([]byte, 4096), make([]byte, 4096), make([]byte, 4096), 0
	for try, want := 0, 8<<d.Intn(4); try < 5000 && done < want && size > 0; try++ {
		at := 2 + d.Int63n((size/4096-10)>>d.Intn(7))
		file.ReadAt(to, at*4096)
		if file.ReadAt(from, (at+1+d.Int63n(8))*4096); !bytes.Equal(from, zero) && !bytes.Equal(to, zero) {
			file.WriteAt(from, at*4096)
			done++
		}
	}
	say("  overwrote %d sectors with others", done)
}

// A disk that loses writes: sectors go back to what they held in the box's image.
func revert(d dice, n *Node) {
	file, size := openDamaged(n)
	defer file.Close()
	image, _ := os.ReadFile(n.File + ".old")
	held, done := make([]byte, 4096), 0
	for try, want := 0, 8<<d.Intn(4); try < 5000 && done < want && size > 0; try++ {
		at := (2 + d.Int63n((size/4096-10)>>d.Intn(7))) * 4096
		if file.ReadAt(held, at); !bytes.Equal(held, image[at:at+4096]) {
			file.WriteAt(image[at:at+4096], at)
			done++
		}
	}
	say("  turned %d sectors back", done)
}

var direction time.Duration = 1

// Behind and ahead in turn.
func (d dice) skew() time.Duration {
	direction = -direction
	return []time.Duration{time.Minute, time.Hour, 240 * time.Hour}[d.Intn(3)] * direction
}

func wrongClock(d dice, n *Node, then func(*Node)) {
	by := d.skew()
	say("  by %v", by)
	n.setClock(by)
	then(n)
	d.pause(1500, 3000)
	n.setClock(0)
	d.pause(500, 1500)
}

func newBox() *Node {
	n := newNode("box")
	n.start()
	until(5, n.listens)
	return n
}

// These commands "may be interrupted and run again".
func admin(d dice, args ...string) bool {
	var out string
	var err error
	limit := []int{20 + d.Intn(600), 30000}[d.Intn(2)]
	done := until(60, func() bool {
		out, err = ppool(limit, args...)
		say("  %v: %v: %s", args, err, out[strings.LastIndex(out, "\n")+1:])
		if limit = 30000; err != nil {
			sleep(500)
		}
		return err == nil
	})
	if !expect(32, done, args[0]+" does not finish in 60 s", "%s", out[strings.LastIndex(out, "\n")+1:]) {
		stuck.Store(true)
	}
	return done
}

func (n *Node) terminate() (took int64) {
	from := now()
	n.outage()
	n.signal(syscall.SIGTERM)
	until(12, func() bool { return n.pid.Load() == 0 })
	took = now() - from
	n.kill(nil)
	return
}

func nemesis(d dice) {
	names, end := strings.Fields(sc.faults), now()+int64(*stretch*float64(sc.seconds)*1e9)
	for round := 0; (now() < end || sc.overlap == 1 && round < len(names)) && !stuck.Load(); round++ {
		chosen, lost, moving, damaging := []string{names[round%len(names)]}, false, false, false
		for i := d.Intn(sc.overlap); i > 0; i-- { // the first takes its turn, and the others are drawn
			chosen = append(chosen, names[d.Intn(len(names))])
		}
		var running sync.WaitGroup
		var allowed []string
		for _, name := range chosen {
			loses, moves := among(name, losses), among(name, members+"power-lose")
			if !(lost && loses || moving && moves) {
				allowed, lost, moving, damaging = append(allowed, name), lost || loses, moving || moves, damaging || among(name, damages)
			}
		}
		if all := strings.Join(allowed, " "); lost {
			if settle(false); among("old", all) || among("ambush-old", all) {
				takeImages()
			}
		}
		for _, name := range allowed {
			running.Add(1)
			go func(name string, d dice) {
				defer running.Done()
				if len(allowed) > 1 {
					d.pause(0, 1000)
				}
				injected(name)
				faults[name](d)
			}(name, d.fork())
		}
		running.Wait()
		if calm := d.coin(); !sc.ruinous && (calm || lost || sc.overlap == 1) {
			undone := now()
			settle(damaging)
			say("healthy %.1f s after %s", float64(now()-undone)/1e9, fmt.Sprint(allowed))
			sleep(500)
		}
	}
}
