// A black-box check of PROMISE-LIST.md. This file runs each scenario in a process of its own, and gives the verdicts.
package main

import (
	_ "embed"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"sort"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

var (
	seed    = flag.Int64("seed", 1, "fixes the faults and the clients' draws, but not the timing")
	only    = flag.String("only", "", "run only these scenarios (a,b,..), or those that check these promises (P6,..)")
	lanes   = flag.Int("lanes", 3, "scenarios at once; each needs two or three cores")
	stretch = flag.Float64("stretch", 1, "makes the scenarios' rounds of faults go on this many times as long")
	outDir  = flag.String("out", "", "for logs and failed histories (default: a new temporary folder, kept only if something failed)")
	list    = flag.Bool("list", false, "list the scenarios")
	history = flag.String("judge", "", "only judge one history, which a failed run saved")
	child   = flag.String("child", "", "(internal) run this scenario")
	dataDir = flag.String("data", "", "(internal) the scenario's folder")
	subnet  = flag.String("subnet", "", "(internal) the scenario's loopback addresses")

	binaryPath = "target/release/ppool"
)

//go:embed PROMISE-LIST.md
var promiseList string

// What one scenario found.
type Result struct {
	Calls, Histories, Undecided, Spoilt int
	Outcomes, Faults                    map[string]int
	Checked                             map[int]int // by promise: how many things were looked at
	Broken                              []*Breach
	Notes                               []string
	Trouble                             string // why the scenario could not be done
	Seconds                             int
}

type Breach struct {
	Promise, Count int
	What, Example  string
}

func main() {
	flag.Parse()
	if path := os.Getenv("PPOOL"); path != "" {
		binaryPath = path
	}
	binaryPath, _ = filepath.Abs(binaryPath)
	switch {
	case *list:
		for _, s := range scenarios {
			fmt.Printf("%-18s %-20s %s\n", s.name, names(s.promises()), s.about)
		}
	case *history != "":
		os.Exit(judgeFile(*history))
	case *child != "":
		runScenario(*child)
	default:
		os.Exit(suite())
	}
}

func names(promises []int) string {
	return "P" + strings.ReplaceAll(strings.Trim(fmt.Sprint(promises), "[]"), " ", ",P")
}

func chosen() (some []*Scenario) {
	for _, s := range scenarios {
		wanted := *only == ""
		for _, word := range strings.Split(*only, ",") {
			wanted = wanted || word == s.name || among(word, strings.ReplaceAll(names(s.promises()), ",", " "))
		}
		if wanted {
			some = append(some, s)
		}
	}
	return
}

func suite() int {
	began, some := time.Now(), chosen()
	version, err := command(binaryPath, "--version").Output()
	if err != nil || len(some) == 0 {
		fmt.Println("cannot run $PPOOL, or no scenario is chosen:", err)
		return 2
	}
	fmt.Printf("%s, seed %d\n", strings.Join(strings.Fields(string(version)), " "), *seed)
	summary, sound := selfTest()
	if fmt.Println("self-test:", summary); !sound {
		return 2
	}
	keep := *outDir != ""
	if !keep {
		*outDir, err = os.MkdirTemp("", "promise-check")
		must(err)
	}
	memory, err := os.MkdirTemp("/dev/shm", "promise-check")
	must(err)
	disk, err := os.MkdirTemp("/var/tmp", "promise-check")
	must(err)
	clean := func() { os.RemoveAll(memory); os.RemoveAll(disk) }
	defer clean()
	interrupted := make(chan os.Signal, 1)
	signal.Notify(interrupted, syscall.SIGINT, syscall.SIGTERM)
	go func() { <-interrupted; clean(); os.Exit(2) }()

	fmt.Printf("\n%-18s %4s %9s %8s %6s\n", "scenario", "s", "calls", "in error", "faults")
	results := make([]*Result, len(some))
	var printing sync.Mutex
	parallel(*lanes, len(some), func(i int) {
		s, root := some[i], memory
		if s.medium {
			root = disk
		}
		r := spawn(s, filepath.Join(root, s.name), fmt.Sprintf("127.%d.%d.", 1+os.Getpid()%250, 1+i))
		results[i] = r
		printing.Lock()
		defer printing.Unlock()
		fmt.Printf("%-18s %4d %9d %8d %6d  %s\n", s.name, r.Seconds, r.Calls, sum(r.Outcomes)-r.Outcomes["done"]-r.Outcomes["MOVED"]-r.Outcomes["RAISED"], sum(r.Faults), outcome(s, r))
	})
	code := verdicts(some, results, time.Since(began))
	if code != 0 || keep {
		fmt.Fprintln(os.Stderr, "logs are in", *outDir)
	} else {
		os.RemoveAll(*outDir)
	}
	return code
}

func spawn(s *Scenario, data, subnet string) *Result {
	self, _ := os.Executable()
	out, began := filepath.Join(*outDir, s.name), time.Now()
	os.RemoveAll(out)
	must(os.MkdirAll(out, 0o755))
	must(os.MkdirAll(data, 0o700))
	defer os.RemoveAll(data)
	log, err := os.Create(out + "/report.txt")
	must(err)
	defer log.Close()
	cmd := command(self, "--child", s.name, "--seed", fmt.Sprint(*seed), "--stretch", fmt.Sprint(*stretch), "--out", out, "--data", data, "--subnet", subnet)
	cmd.Stdout, cmd.Stderr = log, log
	must(cmd.Start())
	limit := time.AfterFunc(time.Duration(240+*stretch*float64(s.seconds))*time.Second, func() { cmd.Process.Kill() })
	err = cmd.Wait()
	limit.Stop()
	r := new(Result)
	if text, _ := os.ReadFile(out + "/result.json"); json.Unmarshal(text, r) != nil {
		r.Trouble = fmt.Sprint("it left no result: ", err)
	}
	if r.Seconds = int(time.Since(began).Seconds()); s.mustFail {
		if r.Trouble == "" && len(r.Broken) == 0 {
			r.Trouble = "it had to fail, and did not"
		}
		r.Broken, r.Checked = nil, nil
	}
	return r
}

func outcome(s *Scenario, r *Result) string {
	var words []string
	broken := map[int]bool{}
	for _, b := range r.Broken {
		broken[b.Promise] = true
	}
	if len(broken) > 0 {
		words = append(words, "BREAKS "+names(sorted(broken)))
	}
	if r.Trouble != "" {
		words = append(words, "TROUBLE: "+r.Trouble)
	} else if s.mustFail {
		return "fails, as it must"
	} else if len(broken) == 0 {
		return "ok"
	}
	return strings.Join(words, "; ")
}

func verdicts(some []*Scenario, results []*Result, took time.Duration) (code int) {
	tally, total := map[string]int{}, Result{Outcomes: map[string]int{}, Faults: map[string]int{}}
	fmt.Println()
	for _, entry := range regexp.MustCompile(`\*\*P(\d+)\. (.*?)\.\*\*`).FindAllStringSubmatch(promiseList, -1) {
		p, _ := strconv.Atoi(entry[1])
		var breaches []string
		checks, where, troubled := 0, 0, false
		for i, r := range results {
			if r.Checked[p] > 0 {
				checks, where = checks+r.Checked[p], where+1
			}
			troubled = troubled || r.Trouble != "" && !some[i].mustFail && among(fmt.Sprint(p), strings.Trim(fmt.Sprint(some[i].promises()), "[]"))
			for _, b := range r.Broken {
				if b.Promise == p {
					breaches = append(breaches, fmt.Sprintf("       %s: %s (x%d)\n         %.330s\n", some[i].name, b.What, b.Count, b.Example))
				}
			}
		}
		verdict, basis := "kept", fmt.Sprintf("checks: %d, scenarios: %d", checks, where)
		if len(breaches) > 0 {
			verdict, code = "BROKEN", 1
		} else if troubled {
			verdict, basis = "not checked", "a scenario had trouble"
		} else if checks == 0 {
			verdict, basis = "not checked", ""
		}
		if p == 42 && checks > 0 {
			basis += " (of these settings, only TLS, etcd and the library)"
		}
		tally[verdict]++
		fmt.Println(strings.TrimSpace(fmt.Sprintf("P%-3d %-11s  %-30s %s", p, verdict, entry[2], basis)))
		fmt.Print(strings.Join(breaches, ""))
	}
	fmt.Println()
	for i, r := range results {
		total.Calls, total.Histories, total.Undecided, total.Spoilt = total.Calls+r.Calls, total.Histories+r.Histories, total.Undecided+r.Undecided, total.Spoilt+r.Spoilt
		add(total.Outcomes, r.Outcomes)
		add(total.Faults, r.Faults)
		for _, note := range r.Notes {
			fmt.Printf("note, %s: %s\n", some[i].name, note)
		}
		if r.Trouble != "" && code == 0 {
			code = 2
		}
	}
	fmt.Printf("\ncalls: %d (%s)\nfaults: %d (%s)\n", total.Calls, counts(total.Outcomes), sum(total.Faults), counts(total.Faults))
	fmt.Printf("histories: %d, of which %d were too hard to decide; %d spoilt copies were all caught\n", total.Histories, total.Undecided, total.Spoilt)
	fmt.Printf("%d kept, %d BROKEN, %d not checked; %d scenarios in %.0f s\n", tally["kept"], tally["BROKEN"], tally["not checked"], len(some), took.Seconds())
	return
}

func add(to, from map[string]int) {
	for name, n := range from {
		to[name] += n
	}
}

func sum(of map[string]int) (total int) {
	for _, n := range of {
		total += n
	}
	return
}

func counts(of map[string]int) string {
	var words []string
	for _, name := range sorted(of) {
		words = append(words, fmt.Sprint(name, " ", of[name]))
	}
	return strings.Join(words, ", ")
}

func sorted[K int | string, V any](of map[K]V) (keys []K) {
	for key := range of {
		keys = append(keys, key)
	}
	sort.Slice(keys, func(i, j int) bool { return keys[i] < keys[j] })
	return
}
