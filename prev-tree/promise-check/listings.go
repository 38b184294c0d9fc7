// SCAN, KEYS and DBSIZE: on one plain gateway, or on all gateways of a cluster, as a stock client asks them.
package main

import (
	"fmt"
	"strings"
)

var listings = []string{"SCAN", "SCAN", "KEYS", "DBSIZE"}

// One gateway, or all that it names as the cluster's.
func toAsk(d dice) []string {
	first := pool.gateways[d.Intn(sc.gateways)].Addr
	if !sc.cluster {
		return []string{first}
	}
	named := map[string]bool{}
	slots, _ := ask(first, "CLUSTER", "SLOTS").([]any)
	for _, run := range slots {
		home := run.([]any)[2].([]any)
		named[fmt.Sprintf("%s:%d", home[0], home[1])] = true
	}
	return sorted(named)
}

// How often each key was listed, and the sum of the sizes. A page that fails is asked for again: of any plain gateway, or of the same one in a cluster.
func listAll(d dice, how string) (seen map[string]int, size int64, whole bool) {
	seen = map[string]int{}
	see := func(keys any) {
		for _, key := range keys.([]any) {
			seen[string(key.([]byte))]++
		}
	}
	addrs := toAsk(d)
	for _, addr := range addrs {
		switch how {
		case "DBSIZE":
			share, answered := ask(addr, "DBSIZE").(int64)
			if size += share; !answered {
				return
			}
		case "KEYS":
			keys := ask(addr, "KEYS", "[cg]*")
			if failed(keys) {
				return
			}
			see(keys)
		default:
			count, limit := 100<<d.Intn(5), now()+20e9
			for cursor := "0"; ; d.pause(0, 10) {
				if page, answered := ask(addr, "SCAN", cursor, "COUNT", count).([]any); answered {
					see(page[1])
					if cursor = string(page[0].([]byte)); cursor == "0" {
						break
					}
				} else if now() > limit {
					return
				} else if !sc.cluster {
					addr = toAsk(d)[0]
				}
			}
		}
	}
	return seen, size, len(addrs) > 0
}

// One listing under load and faults. Keys may repeat, but none may be missed.
func scan(d dice) {
	defer sleep(500)
	grown.Lock()
	present := append([]string{}, grown.keys...)
	grown.Unlock()
	for i := 0; i < sc.cold; i++ {
		present = append(present, cold(i))
	}
	how := listings[d.Intn(len(listings))]
	seen, size, whole := listAll(d, how)
	if !whole {
		return
	}
	if how == "DBSIZE" {
		most := int64(sc.cold) + int64(len(present)) + 4*int64(lastKey.Load()) + lastHold.Load() + 100
		if sc.cluster {
			most *= int64(sc.gateways)
		}
		expect(34, size >= int64(len(present)) && size <= most, "DBSIZE is wrong", "%d, with %d keys present throughout, and at most %d ever", size, len(present), most)
		return
	}
	for _, key := range present {
		if seen[key] == 0 {
			broke(34, how+" misses a key that was present throughout", "%s, of %d", key, len(present))
			break
		}
	}
	for key := range seen {
		if strings.HasPrefix(key, "ghost") {
			broke(34, how+" shows a key of a transaction that never committed", "%s", key)
		}
	}
	checked(34, 1)
}

// Whether every gateway that runs sees all the others, and lists only its share.
func listsShares(gateways []*Node) bool {
	for _, n := range gateways {
		info := fmt.Sprintf("%s", ask(n.Addr, "CLUSTER", "INFO"))
		for _, field := range []string{fmt.Sprint("cluster_size:", len(gateways)), "cluster_maps:agree", "cluster_lists:share"} {
			if !strings.Contains(info, field) {
				return false
			}
		}
	}
	return true
}

// A cluster whose gateways do not change lists each key once, and counts the true sum. It does so again after one has gone.
func shares(d dice) {
	exactly := func(gateways []*Node) {
		if !expect(34, until(90, func() bool { scan(d); return listsShares(gateways) }), "gateways do not list their shares 90 s after a change", "%d gateways", len(gateways)) {
			return
		}
		for _, how := range listings {
			var seen map[string]int
			var size int64
			if !until(20, func() (whole bool) { seen, size, whole = listAll(d, how); return }) {
				broke(34, "a calm cluster does not answer "+how, "for 20 s")
			} else if how == "DBSIZE" {
				expect(34, size == int64(sc.cold), "the sizes of a calm cluster do not add up", "%d, not %d", size, sc.cold)
			} else {
				expect(34, len(seen) == sc.cold && sum(seen) == sc.cold, how+" on a calm cluster does not give each key once", "%d names of %d keys, not %d", sum(seen), len(seen), sc.cold)
			}
		}
	}
	exactly(role("gateway"))
	nodes := d.shuffled("gateway")
	injected("kill-gateway")
	nodes[0].kill(nil)
	exactly(nodes[1:])
	nodes[0].start()
}
