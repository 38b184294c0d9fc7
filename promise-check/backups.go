// Points of a backup are taken under load, and are judged as exports are, also after later points and prunes.
package main

import (
	"fmt"
	"time"
)

var points []span // in which each was taken, of those that may still be restored

func moment(at int64) string { return epoch.Add(time.Duration(at)).UTC().Format(time.RFC3339Nano) }

func backUp(d dice) {
	dir := *dataDir + "/backups"
	for i := 0; i < 4; i++ {
		d.pause(10, 700)
		from, limit := now(), []int{20 + d.Intn(600), 20000, 20000}[d.Intn(3)]
		if out, err := ppool(limit, "backup", dir); err == nil {
			points = append(points, span{from, now() + 5e6})
		} else if fmt.Sprint(err) == "signal: killed" {
			injected("backup killed")
		} else {
			say("  the backup failed: %s", out)
		}
	}
	if len(points) == 0 {
		return
	}
	if d.Intn(3) == 0 {
		points = points[d.Intn(len(points)):]
		out, err := ppool([]int{5 + d.Intn(200), 20000}[d.Intn(2)], "prune", dir, "--before", moment(points[0].to))
		expect(58, err == nil || fmt.Sprint(err) == "signal: killed", "a prune fails", "%s", out)
		injected("prune")
	}
	out, err := ppool(20000, "backups", dir, "--verify")
	expect(58, err == nil, "some points cannot be restored", "%s", out)
	point := points[d.Intn(len(points))]
	inNewPool(func(file string, conn *Conn) {
		out, err := ppool(30000, "import", "--pool", file, dir, "--at", moment(point.to))
		if expect(58, err == nil, "a point cannot be restored", "%s", out) {
			readBack(conn, point.from, point.to)
		}
	})
}
