// The steps of the manual for real machines, from a pool that has died under load. The clients' record goes on across them.
package main

import (
	"os"
	"strings"
)

var presentPath string

func upgrade(d dice) {
	for _, name := range strings.Fields("kill-gateways kill-boxes split") {
		injected(name)
		faults[name](d)
	}
	settle(false)
	nodes := d.shuffled("box")
	injected("one box behind")
	back := isolateBy(d.Intn(4), nodes[0])
	d.pause(5, 10<<d.Intn(9))
	injected("power loss")
	killAll(role(""))
	back()
	killAll(role(""))

	var files []string
	for _, n := range append(nodes, role("witness")...) {
		must(os.Rename(n.File, n.File+".former"))
		files = append(files, n.File+".former")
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
	if !expect(62, run(50+d.Intn(600), files) || run(60000, some) || run(60000, files), "the upgrade fails", "see the scenario's report") {
		panic("there is no upgraded pool")
	}
	startAll(role(""))
	sleep(3000)
}
