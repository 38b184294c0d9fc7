// The steps of the manual for real machines, from a pool that has died under load. The clients' record goes on across them.
package main

import (
	"os"
	"strings"
)

var presentPath string

func upgrade(d dice) {
	name := d.oneOf(strings.Fields("kill-gateways kill-boxes split"))
	injected(name)
	faults[name](d)
	settle(false)
	nodes, back, mayRefuse := d.shuffled("box"), func() {}, false
	way := d.Intn(6)
	injected([]string{"one box behind", "one box empty", "one box old", "one box damaged", "one box old, and one behind", "one box leaving"}[way])
	switch n := nodes[0]; way {
	case 0:
		back = isolateBy(d.Intn(4), n)
	case 1:
		n.wipe()
		n.start()
	case 2, 4:
		if mayRefuse = way == 4; mayRefuse {
			back = isolateBy(d.Intn(4), nodes[1])
		}
		n.takeImage()
		d.pause(20, 2000)
		if n.restoreImage(); d.coin() {
			n.start()
		}
	case 3:
		defer n.damaged.Store(false)
		back = func() { flip(d, n) }
	case 5:
		go ppool(3000, "drain-box", n.Addr)
	}
	d.pause(5, 10<<d.Intn(9))
	injected("power loss")
	killAll(role(""))
	back()
	killAll(role(""))
	until(5, func() bool { return way != 5 || now() > nodes[0].outages[len(nodes[0].outages)-1].from+3e9 })

	var files []string
	for _, n := range append(nodes, role("witness")...) {
		if os.Rename(n.File, n.File+".former") == nil {
			files = append(files, n.File+".former")
		}
	}
	binaryPath = presentPath
	for _, n := range role("") {
		n.Argv[0] = binaryPath
	}
	startAll(allBoxes())
	if out, err := ppool(30000, "init"); !expect(62, err == nil, "`init` fails on the new boxes", "%s", out) {
		panic("there is no new pool")
	}
	startAll(append(role("meta"), role("mender")...))
	run := func(ms int, files []string) bool {
		out, err := ppool(ms, append([]string{"upgrade"}, files...)...)
		say("  upgrade from %d files: %v: %s", len(files), err, out[strings.LastIndex(out, "\n")+1:])
		return err == nil || strings.Contains(out, "the new pool has keys")
	}
	injected("upgrade")
	missing := d.Intn(len(files)) // it may refuse without that file, but not be wrong
	some := append(append([]string{}, files[:missing]...), files[missing+1:]...)
	sound := files
	if way == 1 || way == 3 { // the command asks to leave out a file that it cannot read
		sound = files[1:]
	}
	if !(run(50+d.Intn(600), some) || run(60000, some) || run(60000, files) || run(60000, sound)) {
		expect(62, mayRefuse, "the upgrade fails", "see the scenario's report")
		panic("the upgrade refuses, so there is no pool to go on with")
	}
	startAll(role(""))
	sleep(3000)
}
