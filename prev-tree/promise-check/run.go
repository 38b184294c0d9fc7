// One scenario, from the start of its pool to its result.
package main

import (
	"encoding/json"
	"fmt"
	"math/rand"
	"os"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

type Scenario struct {
	name, about string
	wrong       []int // the promises that any wrong answer breaks here, beside that of its kind of key
	also        []int // others that it checks
	narrow      bool  // charge wrong answers to `wrong` alone
	ruinous     bool  // what it does may leave a pool that cannot heal, so that is not asked
	mustFail    bool
	definite    int // no node or link fails here, so a write that ends as unknown breaks this promise

	boxes, racks, gateways, index int    // index: init --keys
	witnesses                     int    // witness-only boxes: by default as many as the manual asks for
	bare                          bool   // three boxes and no witness-only box
	boxSize, menderFlags          string //
	gatewayFlags                  string
	threads                       int // of each gateway
	proxy, cluster                bool
	clocks, machines, medium      bool // the uses of shim.c
	inPlace                       bool // an image is put back into the box's own file
	tls, etcd, library            bool // library: in place of each gateway, a program that calls the Rust library

	clients, cold, largest int    // cold: keys loaded at the start; largest: of values
	mix                    string // workloads, each with its weight
	think                  time.Duration
	slowScripts            bool   // for transfers
	largeTags              bool   // see cell
	fields                 bool   // registers are fields of hashes
	unnamed                bool   // scripts are not given their keys
	source                 string // the server that the pool follows

	faults           string
	seconds, overlap int        // overlap 1 takes the faults in turn
	before, script   func(dice) // before the clients start; and while they run, before the faults
	beside           func(dice) // again and again while they run
	after            func()     // judges a workload's own record, on the new gateways
}

func (s *Scenario) promises() []int { return append(append([]int{}, s.wrong...), s.also...) }

const forever = 1 << 62

type span struct{ from, to int64 }

var (
	sc     *Scenario
	epoch  = func() time.Time { t := time.Now(); return t.Add(-time.Duration(t.UnixNano() % 1e6)) }()
	result = Result{Outcomes: map[string]int{}, Faults: map[string]int{}, Checked: map[int]int{}}
	books  sync.Mutex
	stuck  atomic.Bool // more faults would go beyond the promises
	stalls []span      // in which the checker itself did not run
)

func now() int64 { return int64(time.Since(epoch)) }

func say(format string, args ...any) {
	fmt.Printf("%8.3f %s\n", float64(now())/1e9, fmt.Sprintf(format, args...))
}

func locked(do func()) { books.Lock(); defer books.Unlock(); do() }

func plain(text string) string {
	return strings.Join(strings.Fields(strings.NewReplacer(*dataDir+"/", "", *dataDir, "pool", binaryPath, "ppool").Replace(text)), " ")
}

func checked(promise, count int) { locked(func() { result.Checked[promise] += count }) }
func injected(name string)       { say("%s", name); locked(func() { result.Faults[name]++ }) }

func note(format string, args ...any) {
	say("note: "+format, args...)
	locked(func() { result.Notes = append(result.Notes, plain(fmt.Sprintf(format, args...))) })
}

func broke(promise int, what, format string, args ...any) {
	books.Lock()
	defer books.Unlock()
	for _, b := range result.Broken {
		if b.Promise == promise && b.What == what {
			if b.Count++; b.Count <= 5 {
				say("BROKEN P%d, %s: %s", promise, what, fmt.Sprintf(format, args...))
			}
			return
		}
	}
	say("BROKEN P%d, %s: %s", promise, what, fmt.Sprintf(format, args...))
	result.Broken = append(result.Broken, &Breach{promise, 1, what, plain(fmt.Sprintf(format, args...))})
}

func expect(promise int, holds bool, what, format string, args ...any) bool {
	if checked(promise, 1); !holds {
		broke(promise, what, format, args...)
	}
	return holds
}

// The scenario cannot show what it is for. That is neither kept nor broken.
func trouble(format string, args ...any) {
	say("TROUBLE "+format, args...)
	locked(func() {
		if result.Trouble == "" {
			result.Trouble = fmt.Sprintf("%.300s", plain(fmt.Sprintf(format, args...)))
		}
	})
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}

func among(name, names string) bool { return strings.Contains(" "+names+" ", " "+name+" ") }
func sleep(ms int)                  { time.Sleep(time.Duration(ms) * time.Millisecond) }

func larger(a, b int64) int64 {
	if a > b {
		return a
	}
	return b
}

func smaller(a, b int64) int64 { return -larger(-a, -b) }

func until(seconds int64, holds func() bool) bool {
	for limit := now() + seconds*1e9; !holds(); sleep(100) {
		if now() > limit {
			return false
		}
	}
	return true
}

func parallel(workers, count int, work func(i int)) {
	var next atomic.Int64
	var running sync.WaitGroup
	for ; workers > 0; workers-- {
		running.Add(1)
		go func() {
			defer running.Done()
			for i := int(next.Add(1) - 1); i < count; i = int(next.Add(1) - 1) {
				work(i)
			}
		}()
	}
	running.Wait()
}

// Does the work for each number once, on 24 new clients.
func crew(count int, work func(c *Client, i int)) {
	idle := make(chan *Client, 24)
	for i := 0; i < cap(idle); i++ {
		idle <- newClient()
	}
	parallel(cap(idle), count, func(i int) { c := <-idle; work(c, i); idle <- c })
	for len(idle) > 0 {
		(<-idle).hangUp()
	}
}

// Makes each call until it succeeds. Gives up when some call has failed for so many seconds, and returns it.
func each(count int, seconds int64, op func(int) *Op) *Op {
	var failed atomic.Pointer[Op]
	crew(count, func(c *Client, i int) {
		for limit := now() + seconds*1e9; failed.Load() == nil; sleep(50) {
			if o := op(i); c.do(o) {
				return
			} else if now() > limit {
				failed.Store(o)
			}
		}
	})
	return failed.Load()
}

func insist(count int, op func(int) *Op) {
	if o := each(count, 20, op); o != nil {
		panic(fmt.Sprint("could not set up: ", o))
	}
}

func cold(i int) string { return fmt.Sprint("c", i) }

// New gateways read every key that was ever used.
func audit() {
	restart(role("gateway"))
	_, byKey := record()
	keys := sorted(byKey)
	failed := each(len(keys), 15, func(i int) *Op { return readAll(keys[i]) })
	if !sc.ruinous {
		expect(31, failed == nil, "a key cannot be read 15 s after the last fault", "%v", failed)
	}
}

func play() {
	defer func() {
		if problem := recover(); problem != nil {
			say("%s", debug.Stack())
			trouble("%v", problem)
		}
	}()
	d := dice{rand.New(rand.NewSource(*seed<<16 + int64(slotOf(sc.name))))}
	for i := 0; i < sc.clients; i++ {
		newClient()
	}
	regulars := clients.all
	startPool()
	insist(sc.cold, func(i int) *Op { return set(cold(i)) })
	if sc.before != nil {
		sc.before(d)
	}
	var over atomic.Bool
	var running sync.WaitGroup
	repeat := func(step func()) {
		running.Add(1)
		go func() {
			defer running.Done()
			for !over.Load() {
				step()
			}
		}()
	}
	stop := func() { over.Store(true); running.Wait() }
	defer stop()
	for _, c := range regulars {
		c := c
		repeat(func() { c.step(); time.Sleep(sc.think) })
	}
	if own := d.fork(); sc.beside != nil {
		repeat(func() { sc.beside(own) })
	}
	if sleep(1000); sc.script != nil {
		sc.script(d)
	}
	if sc.faults != "" {
		nemesis(d)
	}
	if !stuck.Load() && !sc.ruinous {
		settle(false)
	}
	stop()
	if audit(); sc.after != nil {
		sc.after()
	}
	if !stuck.Load() && !sc.ruinous {
		settle(true)
	}
	conclude()
}

func runScenario(name string) {
	for _, s := range scenarios {
		if s.name == name {
			sc = s
		}
	}
	go func() {
		for last := now(); ; last = now() {
			if sleep(10); now()-last > 3e8 {
				locked(func() { stalls = append(stalls, span{last, now()}) })
			}
		}
	}()
	say("%s, seed %d, begun at %s", name, *seed, epoch.UTC().Format("15:04:05.000"))
	play()
	nodes := role("")
	for _, n := range nodes {
		n.gone.Store(true)
	}
	killAll(nodes)
	judgeRecord()
	books.Lock()
	text, _ := json.MarshalIndent(result, "", " ")
	must(os.WriteFile(*outDir+"/result.json", text, 0o644))
}
