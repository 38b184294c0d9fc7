// The pool's processes.
package main

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

type Node struct {
	Name, Role, Addr, File string
	Argv, Env              []string

	mu      sync.Mutex
	pid     atomic.Int64
	ended   chan struct{} // nil while it is down
	wanted  atomic.Bool
	gone    atomic.Bool // not a member any more
	damaged atomic.Bool
	proxy   net.Listener
	outages []span
	steady  time.Duration // how far its steady clock is ahead
	uptime  time.Duration // and its clock since boot
}

var pool struct {
	sync.Mutex
	nodes, gateways []*Node
}

func poolFile() string { return *dataDir + "/pool.toml" }

func role(role string) (nodes []*Node) {
	pool.Lock()
	defer pool.Unlock()
	for _, n := range pool.nodes {
		if !n.gone.Load() && (role == "" || n.Role == role) {
			nodes = append(nodes, n)
		}
	}
	return
}

// All that runs `ppool box`, with replicas or without.
func allBoxes() []*Node { return append(role("box"), role("witness")...) }

func (n *Node) isBox() bool { return n.Role == "box" || n.Role == "witness" }

func command(argv ...string) *exec.Cmd {
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	return cmd
}

// Runs ppool for so many milliseconds at most, on the scenario's pool unless the arguments name another.
func ppool(ms int, args ...string) (string, error) {
	var out strings.Builder
	cmd := command(append([]string{binaryPath}, args...)...)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), "PPOOL_POOL="+poolFile()), &out, &out
	if err := cmd.Start(); err != nil {
		return "", err
	}
	defer time.AfterFunc(time.Duration(ms)*time.Millisecond, func() { cmd.Process.Kill() }).Stop()
	err := cmd.Wait()
	return strings.TrimSpace(out.String()), err
}

func decode(out string, into any) bool {
	at := strings.Index("\n"+out, "\n{")
	return at >= 0 && json.NewDecoder(strings.NewReader(out[at:])).Decode(into) == nil
}

type Status struct {
	Healthy  bool
	Buckets  int
	Capacity float64 `json:"capacity_bytes"`
	Free     float64 `json:"free_bytes"`
}

func status() (s Status) {
	out, _ := ppool(10000, "status", "--json")
	decode(out, &s)
	return
}

func newNode(role string) *Node {
	pool.Lock()
	defer pool.Unlock()
	number := 0
	for _, n := range pool.nodes {
		if n.Role == role {
			number++
		}
	}
	n := &Node{Name: fmt.Sprint(role, number), Role: role, Addr: fmt.Sprintf("%s1:%d", *subnet, 7000+len(pool.nodes))}
	flags := map[string]string{"mender": sc.menderFlags, "gateway": "--cache-mib 32 --threads 2 --listen " + n.Addr}[role]
	if role == "gateway" {
		if sc.gateways > 6 {
			flags = "--cache-mib 8 --listen " + n.Addr
		}
		if sc.threads != 0 {
			flags = fmt.Sprint("--cache-mib 8 --threads ", sc.threads, " --listen ", n.Addr)
		}
		if pool.gateways = append(pool.gateways, n); sc.cluster {
			flags += " --cluster"
		}
		flags += " " + sc.gatewayFlags
	}
	n.Argv = append([]string{binaryPath, role, "--pool", poolFile()}, strings.Fields(flags)...)
	if role == "gateway" && sc.library {
		n.Argv = []string{puppet(), poolFile(), n.Addr}
	}
	self, _ := os.Executable()
	shim := "LD_PRELOAD=" + filepath.Join(filepath.Dir(self), "shim.so")
	if n.isBox() {
		size := map[string]string{"box": sc.boxSize, "witness": "1M"}[role]
		n.File, n.Argv[1] = *dataDir+"/"+n.Name+".region", "box"
		n.Argv = append(n.Argv, "--file", n.File, "--size", size, "--threads", "1", "--no-busy-poll", "--listen", n.realAddr(), "--advertise", n.Addr)
		if sc.medium {
			n.Argv, n.Env = append(n.Argv, "--vouch", "sync"), []string{shim, "SHIM_MEDIUM=" + n.File}
		} else {
			n.Argv = append(n.Argv, "--volatile")
		}
	} else if sc.clocks {
		n.File = *dataDir + "/" + n.Name + ".clock"
		n.Env = []string{shim, "SHIM_CLOCK=" + n.File}
		if n.setClock(0); sc.machines {
			must(os.WriteFile(n.File+".id", fmt.Appendf(nil, "%08x-0000-4000-8000-%012x\n", len(pool.nodes), len(pool.nodes)), 0o600))
			n.Env = append(n.Env, "SHIM_MACHINE="+n.File+".id")
		}
	}
	pool.nodes = append(pool.nodes, n)
	return n
}

func (n *Node) setClock(ahead time.Duration) { n.setClocks(ahead, n.steady) }

func (n *Node) setClocks(wall, steady time.Duration) {
	n.steady = steady
	file, err := os.OpenFile(n.File, os.O_CREATE|os.O_RDWR, 0o600)
	must(err)
	defer file.Close()
	must(binary.Write(file, binary.LittleEndian, []time.Duration{wall, steady, n.uptime}))
}

func startPool() {
	write, format := []string{"init", "--write-only"}, []string{"init"}
	for i := 0; i < sc.boxes; i++ {
		if write = append(write, newNode("box").Addr); sc.racks > 0 {
			write[len(write)-1] += fmt.Sprint("@", i*sc.racks/sc.boxes)
		}
	}
	for i := 0; i < sc.witnesses; i++ {
		write = append(write, "--witness", fmt.Sprint(newNode("witness").Addr, "@w", i))
	}
	if sc.index > 0 {
		format = append(format, "--keys", fmt.Sprint(sc.index))
	}
	if sc.tls {
		write, sc.gatewayFlags = append(write, "--tls"), certify()
	}
	for _, args := range [][]string{write, format} {
		if out, err := ppool(30000, args...); err != nil {
			panic("ppool init failed: " + out)
		}
		startAll(allBoxes())
	}
	newNode("meta")
	if sc.etcd {
		sc.menderFlags = newEtcd()
		newNode("mender")
		newNode("mender")
	}
	newNode("mender")
	for i := 0; i < sc.gateways; i++ {
		newNode("gateway")
	}
	startAll(role(""))
	for _, n := range role("gateway") {
		if !until(30, n.serves) {
			panic("the new pool does not serve")
		}
	}
	if !until(30, func() bool { return status().Healthy }) {
		panic("the new pool is not healthy")
	}
}

func (n *Node) serves() bool {
	reply := ask(n.Addr, "GET", "probe")
	return reply == nil || strings.HasPrefix(fmt.Sprint(reply), "MOVED")
}

// Behind its proxy, a box has the same port on another loopback address.
func (n *Node) realAddr() string {
	if sc.proxy {
		return strings.Replace(n.Addr, ".1:", ".2:", 1)
	}
	return n.Addr
}

var refusesFile = regexp.MustCompile(`(?i)error[^\n]*(region|file)[^\n]*\n*$`)

func (n *Node) start() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.ended != nil || n.gone.Load() {
		return
	}
	if n.isBox() && sc.proxy {
		var err error
		// A child that has been forked, and not yet run its program, may still hold the last listener.
		until(5, func() bool { n.proxy, err = net.Listen("tcp", n.Addr); return err == nil })
		must(err)
		go n.relay(n.proxy)
	}
	log, err := os.OpenFile(filepath.Join(*outDir, n.Name+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	must(err)
	defer log.Close()
	cmd, ended := command(n.Argv...), make(chan struct{})
	cmd.Stdout, cmd.Stderr, cmd.Env = log, log, append(os.Environ(), n.Env...)
	must(cmd.Start())
	checked(38, 1)
	n.ended = ended
	n.pid.Store(int64(cmd.Process.Pid))
	n.wanted.Store(true)
	go func() {
		err := cmd.Wait()
		n.pid.Store(0)
		crashed := n.wanted.Load()
		if close(ended); crashed {
			text, _ := os.ReadFile(log.Name())
			if text = text[larger(0, int64(len(text)-400)):]; n.damaged.Load() && refusesFile.Match(text) {
				say("  %s refuses its damaged file, which is then deleted", n.Name)
				n.wipe()
			} else {
				if among(fmt.Sprint(err), "signal: hangup signal: terminated signal: killed signal: interrupt") || n.Role == "etcd" {
					trouble("something else ended %s: %v", n.Name, err)
				} else {
					broke(38, "a "+n.Role+" ended by itself", "%v: %s", err, text)
				}
				sleep(1000)
				n.kill(nil)
			}
			n.start()
		}
	}()
	n.resume()
}

func (n *Node) signal(s syscall.Signal) {
	if pid := n.pid.Load(); pid != 0 {
		if s == syscall.SIGKILL || s == syscall.SIGTERM {
			n.wanted.Store(false)
		}
		syscall.Kill(int(pid), s)
	}
}

// Kills the node, and runs `meanwhile` before anybody can start it again.
func (n *Node) kill(meanwhile func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.ended != nil {
		n.outage()
		n.signal(syscall.SIGKILL)
		<-n.ended
		if n.ended = nil; n.proxy != nil {
			n.proxy.Close()
		}
	}
	if meanwhile != nil {
		meanwhile()
	}
}

func (n *Node) freeze() { n.outage(); n.signal(syscall.SIGSTOP) }

func (n *Node) outage() {
	pool.Lock()
	defer pool.Unlock()
	n.outages = append(n.outages, span{now(), forever})
}

func (n *Node) resume() {
	n.signal(syscall.SIGCONT)
	pool.Lock()
	defer pool.Unlock()
	for i := range n.outages {
		if n.outages[i].to == forever {
			n.outages[i].to = now()
		}
	}
}

func killAll(nodes []*Node) {
	for _, n := range nodes {
		n.outage()
		n.signal(syscall.SIGKILL)
	}
	for _, n := range nodes {
		n.kill(nil)
	}
}

func startAll(nodes []*Node) {
	for _, n := range nodes {
		n.start()
	}
}

func restart(nodes []*Node) { killAll(nodes); startAll(nodes) }

func (n *Node) listens() bool {
	conn, err := net.DialTimeout("tcp", n.realAddr(), time.Second)
	if err == nil {
		conn.Close()
	}
	return err == nil || n.gone.Load()
}

func (n *Node) wipe()   { n.kill(func() { os.Remove(n.File) }) }
func (n *Node) retire() { n.gone.Store(true); n.wipe(); os.Remove(n.File + ".old") }

func (n *Node) takeImage() {
	n.freeze()
	sleep(5)
	must(command("cp", "--preserve=all", n.File, n.File+".old").Run())
	n.resume()
}

// A box that has only just been added has no image, and keeps its disk.
func (n *Node) restoreImage() {
	n.kill(func() {
		if sc.inPlace {
			overwrite(n.File+".old", n.File)
		} else {
			os.Rename(n.File+".old", n.File)
		}
	})
}

// As a snapshot of the whole disk would: the file keeps its inode and time of birth, and has the image's bytes, times and extended attributes.
func overwrite(image, file string) {
	before, _ := os.Stat(file)
	if _, err := os.Stat(image); err != nil {
		return
	}
	must(command("dd", "conv=notrunc", "bs=1M", "if="+image, "of="+file).Run())
	must(command("cp", "--attributes-only", "--preserve=all", image, file).Run())
	if after, _ := os.Stat(file); !os.SameFile(before, after) || after.Size() != before.Size() {
		trouble("%s is not the same file any more", file)
	}
	os.Remove(image)
}

// Waits until the pool is healthy and, if asked, until `check` finds nothing.
func settle(thoroughly bool) {
	var out string
	if !until(45, func() bool { return status().Healthy }) {
		out, _ = ppool(10000, "status")
		broke(31, "not healthy 45 s after the last fault", "%s", out)
		stuck.Store(true)
	} else if thoroughly && !until(30, func() bool { var err error; out, err = ppool(30000, "check"); return err == nil }) {
		broke(31, "`check` still fails 30 s after the pool is healthy", "%.1500s", out)
		stuck.Store(true)
	}
	checked(31, 1)
}
