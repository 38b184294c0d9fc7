// Boxes that are late, or are being filled again, and so have missed writes that the others have.
package main

import (
	"fmt"
	"time"
)

// A box is late, by less than would count as a failure.
func lateBoxes(d dice) {
	for _, eachWay := range []time.Duration{500 * time.Microsecond, 2 * time.Millisecond, 15 * time.Millisecond} {
		injected("one box late")
		close, lift := serving(54, fmt.Sprint("one box is late by ", 2*eachWay), anyCall), delayed(d.node("box"), eachWay).impose()
		sleep(2500)
		lift()
		sleep(500)
		close()
	}
}

// One box is refilled from two of which one is damaged. Some buckets may then be refused for good, but none may be wrong.
func refillBesideDamage(d dice) {
	nodes := d.shuffled("box")
	for round := 0; round < int(*stretch*3); round++ {
		how := []func(dice, *Node){flip, misdirect, scribble}[round%3]
		injected("one box empty, and one damaged")
		how(d, nodes[0])
		nodes[1].wipe()
		nodes[1].start()
		if until(8, func() bool { return status().Healthy }); d.coin() {
			restart(role("gateway"))
		}
		crew(sc.cold, func(c *Client, i int) { c.do(get(cold(i))) })
	}
}

func init() {
	lag := func(d dice, peers []*Node) {
		for i := 0; i < 10; i++ {
			var lifts []func()
			for _, peer := range peers {
				way := d.Intn(3)
				lifts = append(lifts, rule{d.shuffled("box")[0], peer, way != 0, way != 1, "delay", 300 * time.Microsecond << d.Intn(8)}.impose())
			}
			d.pause(20, 700)
			for _, lift := range lifts {
				lift()
			}
		}
	}
	faults["lag"] = func(d dice) { lag(d, []*Node{nil}) }          // one box after another
	faults["lag-apart"] = func(d dice) { lag(d, role("gateway")) } // another for each gateway
	faults["refill"] = func(d dice) {                              // a box returns empty, and is disturbed while it is filled
		n := d.node("box")
		n.wipe()
		n.start()
		for strikes := d.Intn(4); strikes > 0; strikes-- {
			d.pause(50, 900)
			victim := []*Node{n, d.shuffled("box")[0], d.shuffled("mender")[0]}[d.Intn(3)]
			back := isolate(d, victim)
			d.pause(0, 600)
			back()
		}
		settle(true)
	}
}
