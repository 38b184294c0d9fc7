// Holds a scenario's record against the promises.
package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sort"
	"strings"
)

// A time in which some calls must all be served, or must all be refused.
type window struct {
	span
	promise int
	name    string
	covers  func(*Op) bool
	refuse  bool
}

var (
	windows []*window
	strikes []int64 // when a link failed; the nodes keep their own outages
)

func anyCall(*Op) bool { return true }

func open(w *window) (close func()) {
	w.span = span{now(), forever}
	locked(func() { windows = append(windows, w) })
	return func() { locked(func() { w.to = now() }) }
}

func serving(promise int, name string, covers func(*Op) bool) (close func()) {
	return open(&window{promise: promise, name: name, covers: covers})
}

// Its own gateway was killed or stopped, or has just started; or the checker itself stood still.
func (o *Op) disturbed() bool {
	for _, out := range append(append([]span{}, stalls...), pool.gateways[o.Gateway].outages...) {
		if o.Ret >= out.from && (o.Call-1e9 <= out.to || o.Err == "LOST") {
			return true
		}
	}
	return o.Exported
}

// "A write may end as unknown if one of its boxes, its link to one, or a server that acts for it fails while it is in flight."
func (o *Op) struck() bool {
	times := append([]int64{}, strikes...)
	for _, n := range pool.nodes {
		for _, out := range n.outages {
			times = append(times, out.from)
		}
	}
	for _, at := range times {
		if o.Err == "UNKNOWN" && !o.reads() && o.Ret >= at && o.Call <= at+5e8 {
			return true
		}
	}
	return false
}

func checkWindows(ops []*Op) {
	for _, w := range windows {
		count := 0
		for _, o := range ops[sort.Search(len(ops), func(i int) bool { return ops[i].Call >= w.from }):] {
			if o.Call > w.to {
				break
			} else if o.Ret > w.to || !w.covers(o) || o.Err == "MOVED" || o.Err == "RAISED" {
				continue
			}
			if count++; w.refuse && o.Err == "" {
				broke(w.promise, w.name+": "+o.label()+" was answered", "%v", o)
			} else if !w.refuse && o.Err != "" && !o.disturbed() && !o.struck() && !(o.Piped && o.Err == "UNAVAILABLE") {
				broke(w.promise, w.name+": "+o.label()+" answered "+o.Err, "%v", o)
			}
		}
		if checked(w.promise, count); count == 0 {
			trouble("no call was made while %s", w.name)
		}
	}
}

func checkDeadlines(ops []*Op) {
	for _, o := range ops {
		if !o.Piped && o.Spin == 0 && o.Ret-o.Call > 3e9 && !o.disturbed() {
			broke(28, "a call took over 3 s", "%v", o)
		}
	}
	checked(28, len(ops))
}

// "Overload gets a refusal."
func checkDefinite(ops []*Op) {
	for _, o := range ops {
		if !o.reads() {
			expect(sc.definite, !o.unknown() || o.disturbed(), "nothing has failed, but "+o.label()+" ended as unknown", "%v", o)
		}
	}
}

// Whoever saw b, then sees the a sent before it, or a later one, or one whose outcome was unknown.
func checkOrder() {
	before, doubtful := map[uint64]*Op{}, map[uint64]bool{}
	for _, c := range clients.all {
		for i, o := range c.log {
			if o.Key[0] == 'p' && o.Cmd == "set" {
				if doubtful[o.New[0]] = o.unknown(); strings.HasSuffix(o.Key, "b") {
					before[o.New[0]] = c.log[i-2]
				}
			}
		}
	}
	for _, c := range clients.all {
		for i, o := range c.log {
			if o.Piped && o.Key[0] == 'p' && o.Cmd == "get" && strings.HasSuffix(o.Key, "a") && o.Err == "" {
				write := c.log[i-1]
				if write.Cmd == "get" {
					write = before[write.Got[0]]
				}
				if write != nil && write.Err == "" {
					expect(17, o.Got[0] >= write.New[0] || doubtful[o.Got[0]], "a pipeline is out of order", "%v; after %v", o, write)
				}
			}
		}
	}
}

func changed(ops []*Op, change func(*Op)) (copies []*Op) {
	for _, o := range ops {
		copy := *o
		change(&copy)
		copies = append(copies, &copy)
	}
	return
}

// The first answer with which the history can no longer be explained.
func culprit(ops []*Op) *Op {
	byReturn := append([]*Op{}, ops...)
	sort.Slice(byReturn, func(i, j int) bool { return byReturn[i].Ret < byReturn[j].Ret })
	return byReturn[sort.Search(len(ops)-1, func(i int) bool {
		at := byReturn[i].Ret
		begun := sort.Search(len(ops), func(i int) bool { return ops[i].Call > at })
		return judge(changed(ops[:begun], func(o *Op) {
			if o.Ret > at && o.Err == "" && o.idle() {
				o.Err = "UNANSWERED"
			} else if o.Ret > at && o.Err == "" {
				o.Err, o.Got = "UNKNOWN", ids{}
			}
		})) == illegal
	})]
}

var promisesOf = map[byte][]int{'r': {7, 8, 10}, 'e': {10}, 's': {20}, 'n': {8}, 'm': {9}, 'h': {9}, 't': {18}, 'x': {18}, 'v': {19}, 'w': {19}, 'b': {19}, 'y': {43}, 'u': {43}}

// Which promise an illegal history breaks, from the leniency that would make it legal.
func blame(ops []*Op, first *Op) (promise int, what string) {
	excused := func(change func(*Op)) bool { return judge(changed(ops, change)) == legal }
	usual := clockSlack
	clockSlack = slack{1e15, 1e15}
	byTime := judge(ops) == legal
	switch clockSlack = usual; {
	case first.Exported:
		return 36, "an export holds what the key never held during it"
	case byTime && first.Got[0] == 0:
		return 10, "a key expired early"
	case byTime:
		return 10, "a key outlived its deadline"
	case excused(func(o *Op) { o.Watches = 0 }):
		return 19, "EXEC ran though a watched key had changed"
	case excused(func(o *Op) {
		if o.refused() && o.Err != "RAISED" {
			o.Err = "UNKNOWN"
		}
	}):
		return 16, "a refused call took effect"
	}
	promise = 7
	if kind := first.Key[0]; kind == 'r' && first.Cmd != "get" || kind == 'q' {
		promise = 8
	} else if strings.Contains("vwb", first.Key[:1]) {
		promise = 18
	} else if kind != 'r' && promisesOf[kind] != nil {
		promise = promisesOf[kind][0]
	}
	return promise, "a history is not linearizable"
}

// A copy in which a read repeats an answer that had been replaced before it began, or nil.
func spoil(ops []*Op) []*Op {
	var reads []int
	seen := func(o *Op) uint64 {
		if o.Cmd == "count" {
			return uint64(o.N)
		}
		return o.Got[0]
	}
	for i, o := range ops {
		if o.reads() && o.Err == "" && seen(o) != 0 && seen(o) != free && seen(o) != busy {
			if last := len(reads) - 1; last < 0 || o.Call > ops[reads[last]].Ret && seen(o) != seen(ops[reads[last]]) {
				reads = append(reads, i)
			}
		}
	}
	if len(reads) < 3 {
		return nil
	}
	spoilt, stale, first := append([]*Op{}, ops...), *ops[reads[2]], ops[reads[0]]
	if stale.Got[0] = first.Got[0]; stale.Cmd == "count" {
		stale.N = first.N
	}
	spoilt[reads[2]] = &stale
	return spoilt
}

func checkHistories(byKey map[string][]*Op) {
	for _, list := range lists {
		delete(byKey, list)
	}
	keys := sorted(byKey)
	verdicts, spoilt := make([]verdict, len(keys)), make([]verdict, len(keys))
	parallel(int(smaller(4, int64(runtime.NumCPU()))), len(keys), func(i int) {
		if verdicts[i] = judge(byKey[keys[i]]); verdicts[i] == legal && (i%16 == 0 || len(byKey[keys[i]]) > 1000) {
			if copy := spoil(byKey[keys[i]]); copy != nil {
				spoilt[i] = judge(copy)
			}
		}
	})
	wrong, limit := 0, now()+15e9
	promise, what := 0, ""
	for i, key := range keys {
		ops := byKey[key]
		if result.Histories++; spoilt[i] == legal {
			trouble("the checker passed a spoilt history of %s", key)
		} else if spoilt[i] == illegal {
			result.Spoilt++
		}
		if verdicts[i] == undecided {
			result.Undecided++
			continue
		}
		if kinds := promisesOf[key[0]]; !sc.narrow {
			if kinds == nil {
				kinds = []int{7}
			}
			for _, p := range kinds {
				checked(p, len(ops))
			}
		}
		if verdicts[i] == legal {
			continue
		}
		example := key
		if wrong++; wrong == 1 || wrong <= 200 && now() < limit { // the rest are counted with the last of these
			first := culprit(ops)
			promise, what = blame(ops, first)
			if example = "it cannot explain: " + first.String(); wrong <= 10 {
				text, _ := json.Marshal(saved{clockSlack, ops})
				must(os.WriteFile(filepath.Join(*outDir, key+".json"), text, 0o644))
			}
		}
		charged := map[int]bool{}
		for _, p := range sc.wrong {
			charged[p] = true
		}
		if !sc.narrow {
			charged[promise] = true
		}
		for p := range charged {
			broke(p, what, "%s", example)
		}
	}
	if result.Undecided*100 > result.Histories {
		trouble("%d of %d histories were too hard to decide", result.Undecided, result.Histories)
	}
}

func judgeRecord() {
	ops, byKey := record()
	result.Calls += len(ops)
	for _, o := range ops {
		if o.Err == "" {
			result.Outcomes["done"]++
		} else {
			result.Outcomes[o.Err]++
		}
		if sc.narrow {
			continue
		} else if o.Got != (ids{}) {
			result.Checked[12]++
		} else if !o.reads() && (o.refused() || strings.HasPrefix(o.Cmd, "incr")) {
			result.Checked[16]++
		}
		if o.Cmd == "transfer" || o.Cmd == "raise" {
			result.Checked[20]++
		}
		if total := (o.Got[0] + o.Got[1] + o.Got[2] + o.Got[3]) & 0xffff; o.Reads == all4 && strings.Contains("tx", o.Key[:1]) && o.Got != (ids{}) && total != 400 {
			broke(18, "balances do not add up", "%v", o)
		}
	}
	for _, p := range sc.wrong {
		checked(p, len(ops))
	}
	say("calls: %d (%s)", len(ops), counts(result.Outcomes))
	checkHistories(byKey)
	if !sc.narrow {
		checkOrder()
	}
	checkWindows(ops)
	checkDeadlines(ops)
	if sc.definite != 0 {
		checkDefinite(ops)
	}
	say("histories: %d, undecided: %d", result.Histories, result.Undecided)
}

type saved struct {
	Slack slack
	Ops   []*Op
}

// Judges a saved history again, and prints the calls around the first answer that cannot be explained.
func judgeFile(path string) int {
	text, err := os.ReadFile(path)
	must(err)
	var history saved
	must(json.Unmarshal(text, &history))
	ops := history.Ops
	clockSlack = history.Slack
	verdict := judge(ops)
	if fmt.Println(verdict); verdict != illegal {
		return 0
	}
	first := culprit(ops)
	end := sort.Search(len(ops), func(i int) bool { return ops[i].Call > first.Ret })
	for i, o := range ops[:smaller(int64(end+5), int64(len(ops)))] {
		if o == first {
			fmt.Println("=>", o)
		} else if i >= end-40 || o.unknown() {
			fmt.Println("  ", o)
		}
	}
	return 1
}
