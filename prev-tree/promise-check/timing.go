// The scenarios in which time itself decides: machines that sleep, clocks that creep, scripts that are slow, and a backlog.
package main

import (
	"fmt"
	"strings"
	"sync"
	"syscall"
	"time"
)

func newHold() string { return fmt.Sprint("e", lastHold.Add(1), "small") }

// Clients that are connected to this gateway and to the next, so that their calls are the first that it sees.
func waiting(gateway int) (racers []*Client) {
	for i := 0; i < 60; i++ {
		c := newClient()
		for _, c.gateway = range []int{(gateway + 1) % sc.gateways, gateway} {
			c.do(get(cold(0)))
		}
		racers = append(racers, c)
	}
	return
}

// For a second, each takes seats for 5 s, and tries each again at once through the next gateway.
func takeTwice(racers []*Client, first func(c *Client, i int)) {
	parallel(len(racers), len(racers), func(i int) {
		c, end := racers[i], now()+1e9
		defer c.hangUp()
		both := []int{c.gateway, (c.gateway + 1) % sc.gateways}
		for first(c, i); now() < end; sleep(c.rng.Intn(40)) {
			seat := newHold()
			for _, c.gateway = range both {
				c.do(&Op{Cmd: "nx", Key: seat, New: ids{fresh(0)}, TTL: 5e9})
			}
		}
	})
}

// A gateway's machine sleeps. After a suspend only its steady clock has stood still, as on Linux. A virtual machine may have
// stood still with all its clocks, and its wall clock is set a second later. Some holds have run out meanwhile.
// The kernel's timers know nothing of this and ring early, so that gateway keeps its cores busy from then on.
func wake(d dice, allClocks bool) {
	n, racers := pool.gateways[0], waiting(0)
	short := make([]*Op, len(racers))
	parallel(len(racers), len(racers), func(i int) {
		short[i] = &Op{Cmd: "set", Key: newHold(), New: ids{fresh(0)}, TTL: 2e9}
		racers[i].do(short[i])
	})
	if mender := role("mender")[0]; allClocks { // or it would have deleted them before anybody asks
		mender.freeze()
		defer mender.resume()
	}
	d.pause(0, 500)
	n.freeze()
	sleep(100) // until all its threads have stopped, so that none sees a clock go back
	from := time.Now()
	sleep(8000)
	slept, wall := time.Since(from), time.Duration(0)
	if allClocks {
		wall, n.uptime = -slept, n.uptime-slept
	}
	n.setClocks(wall, n.steady-slept)
	time.AfterFunc(30*time.Millisecond, n.resume)
	takeTwice(racers, func(c *Client, i int) {
		if i%2 == 0 {
			c.do(get(short[i].Key))
		}
	})
	n.setClock(0)
	sleep(2000)
}

func stepAndHold(d dice) {
	gateway := d.Intn(sc.gateways)
	for _, ahead := range []time.Duration{d.skew(), 0} {
		racers := waiting(gateway)
		pool.gateways[gateway].setClock(ahead)
		takeTwice(racers, func(*Client, int) {})
		sleep(1500)
	}
}

// By steps of 10 to 200 ms, ahead and behind in turn, so many times as fast as time passes. Then it is set right.
func creep(d dice, n *Node, speed float64) {
	direction = -direction
	step := time.Duration(10+d.Intn(191)) * time.Millisecond
	say("  by %v at a time", step*direction)
	for from, off := time.Now(), step; time.Since(from) < 4*time.Second || off < 7*time.Second; off += step {
		n.setClock(off * direction)
		time.Sleep(time.Duration(float64(step) / speed))
	}
	sleep(1500)
	n.setClock(0)
}

// A store that refused all holds would lose none.
func holdsWereMade() {
	ops, _ := record()
	tried, made := 0, 0
	for _, o := range ops {
		if o.TTL != 0 {
			if tried++; o.Err == "" {
				made++
			}
		}
	}
	if note("%d of %d writes with a time to live were answered", made, tried); made*2 < tried {
		trouble("most writes with a time to live were refused")
	}
}

const (
	isOver = "local time = redis.call('TIME') local over = time[1] * 1000 + time[2] / 1000 >= tonumber(ARGV[2]) "
	buyLua = isOver + "if over then return 'closed' end if not redis.call('SET', KEYS[1], KEYS[2], 'NX', 'PXAT', ARGV[2]) then return 'taken' end " +
		spin + "redis.call('SET', KEYS[2], 'ticket') return 'won'"
	bidLua   = isOver + "if over then return 'closed' end " + spin + "redis.call('SET', KEYS[1], 'bid') return 'won'"
	awardLua = isOver + "if not over then return 'open' end local best = redis.call('GET', KEYS[1]) or 'nobody' redis.call('SET', KEYS[2], best) return best"
)

// A slow script begins before a sale closes, and would end after that. Meanwhile a quick one takes its seat, or names the winner.
func sale(d dice) {
	eval := func(gateway int, source string, spins int, closes int64, keys ...any) string {
		reply := ask(pool.gateways[gateway].Addr, append(append([]any{"EVAL", source, len(keys)}, keys...), spins, closes)...)
		word, _, _ := strings.Cut(fmt.Sprintf("%s", reply), " ")
		expect(29, word != "UNKNOWN" && word != "LOST", "nothing has failed, but a script ended as unknown", "%s", reply)
		return word
	}
	spins := 1 << 20
	for from := now(); ; from = now() { // until it takes a third of a second
		if eval(0, spin, spins, 0); now()-from > 3e8 || spins > 1<<30 {
			break
		}
		spins += spins / 2
	}
	outcomes, overlaps := map[string]int{}, 0
	for round := 0; round < int(*stretch*32); round++ {
		injected("slow script")
		name := []string{"{sale%d}%s", "sale%d:%s"}[round/2%2]
		seat, his, hers := fmt.Sprintf(name, round, "seat"), fmt.Sprintf(name, round, "his"), fmt.Sprintf(name, round, "hers")
		open, near, far := 100+d.Intn(200), d.Intn(sc.gateways), d.Intn(sc.gateways)
		work := spins
		if round%8 >= 6 { // these can be in time
			work /= 20
		}
		closes, slow := time.Now().UnixMilli()+int64(open), make(chan string, 1)
		if round%2 == 0 {
			go func() { slow <- eval(near, buyLua, work, closes, seat, hers) }()
			d.pause(open/4, open*3/4)
			overlaps += 1 - len(slow)
			quick := eval(far, buyLua, 0, closes, seat, his)
			answer, tickets := <-slow, ask(pool.gateways[far].Addr, "EXISTS", his, hers)
			winners := int64(strings.Count(answer+quick, "won"))
			outcomes[answer+"/"+quick]++
			expect(20, winners <= 1, "two scripts have won one seat", "%s", seat)
			expect(20, failed(tickets) || tickets == winners, "the tickets are not those of the winners", "%s: %s and %s, with %v tickets", seat, answer, quick, tickets)
		} else {
			go func() { slow <- eval(near, bidLua, work, closes, seat, hers) }()
			d.pause(open+5, open+50)
			overlaps += 1 - len(slow)
			seen := make(chan any, 1)
			go func() { seen <- ask(pool.gateways[far].Addr, "GET", seat) }()
			winner := eval(far, awardLua, 0, closes, seat, his)
			answer := <-slow
			expect(20, <-seen != nil || answer != "won", "a bid was in time, but a get after the close did not see it", "%s", seat)
			outcomes[answer+"/"+winner]++
			expect(20, answer != "won" || winner != "nobody", "a bid was in time, but the script that came after the close did not see it", "%s", seat)
			expect(20, answer == "won" || winner != "bid", "a bid that was not accepted has won", "%s: %s", seat, answer)
		}
	}
	if note("the slow and the quick script were told: %s", counts(outcomes)); overlaps < 8 {
		trouble("only %d quick scripts were sent during a slow one", overlaps)
	}
}

// A quick script's bid is slow on its way to the boxes, while the auction closes. A get after that must see it, if it was in time.
func lateBids(d dice) {
	injected("slow links")
	defer rule{nil, pool.gateways[0], true, false, "delay", 100 * time.Millisecond}.impose()()
	accepted := 0
	for round := 0; round < 2*int(*stretch*20); round++ {
		key, open := fmt.Sprint("bid", round), 20+round/2%20*25
		// Every other auction is longer, for a store that needs more round trips to accept a bid.
		open += round % 2 * (480 + round/2%20*25)
		closes, answer := time.Now().UnixMilli()+int64(open), make(chan any, 1)
		go func() { answer <- ask(pool.gateways[0].Addr, "EVAL", bidLua, 1, key, 0, closes) }()
		sleep(open + 30)
		if seen := ask(pool.gateways[1].Addr, "GET", key); fmt.Sprintf("%s", <-answer) == "won" {
			accepted++
			expect(20, seen != nil, "a quick script's bid was in time, but a get after the close did not see it", "%s", key)
		}
	}
	if accepted == 0 {
		trouble("no bid was in time")
	}
}

// Calls arrive at a steady rate, whether or not earlier ones have been answered. One pause, just over the deadline, "may cost time".
func backlog(dice) {
	const rate = 2000
	var files syscall.Rlimit
	syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files)
	if files.Cur < 3*rate {
		trouble("it needs %d open files", 3*rate)
		return
	}
	idle := make(chan *Client, rate*12/5)
	for len(idle) < cap(idle) {
		c := newClient()
		c.do(get(cold(0)))
		defer c.hangUp()
		idle <- c
	}
	defer delayed(nil, time.Millisecond).impose()()
	var running sync.WaitGroup
	load := func(seconds int64) {
		for from, i := now(), int64(0); i < seconds*rate; i++ {
			time.Sleep(time.Duration(from + i*1e9/rate - now()))
			running.Add(1)
			go func(c *Client) {
				defer running.Done()
				c.do(&Op{Cmd: "incr-script", Key: "n1", Spin: 4000})
				idle <- c
			}(<-idle)
		}
	}
	close := serving(30, "a key gets 2,000 scripts a second", anyCall)
	load(3)
	close()
	injected("all boxes paused")
	for _, n := range role("box") {
		n.freeze()
		time.AfterFunc(2300*time.Millisecond, n.resume)
	}
	load(12)
	close = serving(30, "a busy key's boxes were paused once, 10 s ago", anyCall)
	load(5)
	running.Wait()
	close()
}
