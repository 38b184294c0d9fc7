// A rack stays out, so its copies are rebuilt in racks that have one already. Something else then fails.
package main

import "strings"

func rack(number int) (boxes []*Node) {
	for i, n := range role("box") {
		if i*sc.racks/sc.boxes == number {
			boxes = append(boxes, n)
		}
	}
	return
}

func isolateAll(d dice, nodes []*Node) (back func()) {
	var backs []func()
	way := d.Intn(4)
	for _, n := range nodes {
		backs = append(backs, isolateBy(way, n))
	}
	return func() {
		for _, back := range backs {
			back()
		}
	}
}

func loseRack(d dice) {
	order := d.Perm(sc.racks)
	first, second := rack(order[0]), rack(order[1])
	takeImages()
	back := isolateAll(d, first)
	expect(63, until(30, func() bool { out, _ := ppool(10000, "status"); return strings.Contains(out, "RACKS") }), "a rack is not rebuilt in the other two within 30 s", "")
	way, ended := d.Intn(5), make(chan bool)
	go func(d dice) { // at most one copy of a key is lost
		name := d.oneOf(strings.Fields("kill-mender stop-mender kill-gateways wipe old old")[:map[bool]int{true: 3, false: 6}[way == 2]])
		d.pause(0, 6000)
		injected(name)
		faults[name](d)
		close(ended)
	}(d.fork())
	d.pause(0, 1+1<<d.Intn(13))
	switch way {
	case 0:
		injected("the racks change places")
		later := isolateAll(d, second)
		back()
		d.pause(3000, 7000)
		later()
	case 1:
		injected("a second rack goes while copies move back")
		back()
		d.pause(0, 3000)
		later := isolateAll(d, second)
		d.pause(3000, 7000)
		later()
	case 2:
		injected("the rack returns empty")
		for _, n := range first {
			n.wipe()
		}
		back()
		startAll(first)
		d.pause(0, 2000)
		faults["kill-boxes"](d)
	case 3:
		injected("one more box goes")
		later := isolate(d, second[0])
		d.pause(3000, 7000)
		back()
		d.pause(0, 2000)
		later()
	case 4:
		injected("power loss")
		killAll(role(""))
		back()
		killAll(role(""))
		for _, n := range role("") {
			if n != second[0] && n != second[1] {
				n.start()
			}
		}
		d.pause(3000, 7000)
		startAll(second)
	}
	<-ended
	var out string
	if settle(false); !expect(63, until(45, func() bool { out, _ = ppool(10000, "status"); return !strings.Contains(out, "RACKS") }), "copies do not move back within 45 s", "%s", out) {
		stuck.Store(true)
	}
}

func init() { faults["lose-rack"] = loseRack }
