// The pool follows a cluster of three shards with a replica each, and must end with just their keys.
package main

import (
	"fmt"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
)

const (
	sharding  = "fail-over kill-follow kill-shard kill-box move-slot stop-follow kill-shard drop-shard kill-boxes fail-over "
	shardTags = 6
)

var (
	shardNodes [6]*exec.Cmd
	shardFault sync.Mutex // one at a time, so that the cluster itself lives
	tagHomes   [shardTags]atomic.Int32
	namesAKey  = regexp.MustCompile(`^([a-ln-z]\d+|long|ranks|x|\{tag\}n\d+)$`)
)

func shardAddr(i int) string { return fmt.Sprint(*subnet, "1:", 22900+i) }

func startShardNode(i int) {
	shardNodes[i] = startServer(shardAddr(i), fmt.Sprint("shard", i, ".rdb"), "--cluster-enabled", "yes", "--cluster-port", fmt.Sprint(22950+i), "--cluster-config-file", fmt.Sprint("nodes", i, ".conf"),
		"--cluster-node-timeout", "1500", "--bind-source-addr", *subnet+"1", "--cluster-announce-ip", *subnet+"1", "--notify-keyspace-events", "KA")
}

func isPrimary(i int) bool {
	return strings.Contains(shown(ask(shardAddr(i), "INFO", "replication")), "role:master")
}

func awaitShards() {
	isWhole := func() bool {
		linked := 0
		for i := range shardNodes {
			if !strings.Contains(shown(ask(shardAddr(i), "CLUSTER", "INFO")), "cluster_state:ok") {
				return false
			}
			linked += strings.Count(shown(ask(shardAddr(i), "INFO", "replication")), "master_link_status:up")
		}
		return linked == 3
	}
	if !until(40, isWhole) {
		panic("the source's cluster is not whole")
	}
}

func startShards(dice) {
	for i := range shardNodes {
		startShardNode(i)
		if i < 3 {
			ask(shardAddr(i), "CLUSTER", "ADDSLOTSRANGE", i*16384/3, (i+1)*16384/3-1)
			ask(shardAddr(i), "CLUSTER", "SET-CONFIG-EPOCH", i+1)
		}
		ask(shardAddr(i), "CLUSTER", "MEET", *subnet+"1", 22900, 22950)
	}
	for i := 3; i < 6; i++ {
		until(20, func() bool {
			return ask(shardAddr(i), "CLUSTER", "REPLICATE", ask(shardAddr(i-3), "CLUSTER", "MYID")) == "OK"
		})
	}
	awaitShards()
	for tag := 0; tag < shardTags; tag++ {
		for i := 0; i < 3; i++ {
			ask(shardAddr(i), "XGROUP", "CREATE", fmt.Sprintf("{%d}x", tag), "crew", 0, "MKSTREAM")
			ask(shardAddr(i), "EVAL", "for i = 1, 2000 do redis.call('RPUSH', KEYS[1], i) redis.call('ZADD', KEYS[2], i, i) end", 2, fmt.Sprintf("{%d}long", tag), fmt.Sprintf("{%d}ranks", tag))
		}
	}
	go keepFollowing()
	if !until(60, hasCaughtUp) {
		panic("`follow` does not catch up")
	}
}

func (c *Client) writeShards() {
	tag := c.rng.Intn(shardTags)
	tagged := func() []any {
		words := c.sourceWrite()
		for i, word := range words {
			if namesAKey.MatchString(word.(string)) {
				words[i] = fmt.Sprintf("{%d}%s", tag, word)
			}
		}
		return words
	}
	commands, home := [][]any{tagged()}, int(tagHomes[tag].Load())
	if c.rng.Intn(6) == 0 {
		commands = [][]any{{"MULTI"}, tagged(), tagged(), tagged(), {"EXEC"}}
	}
	if conn := c.conns[home]; conn == nil || conn.broken {
		c.conns[home] = dial(shardAddr(home))
	}
	isElsewhere := c.conns[home] == nil
	if !isElsewhere {
		c.conns[home].send(commands...)
		for range commands {
			isElsewhere = among(shown(c.conns[home].receive()), "MOVED LOST") || isElsewhere
		}
		account(nil)
	}
	if isElsewhere {
		tagHomes[tag].CompareAndSwap(int32(home), int32((home+1)%len(shardNodes)))
	}
}

func (d dice) shardNode(primary bool) int {
	for {
		if i := d.Intn(len(shardNodes)); isPrimary(i) == primary {
			return i
		}
	}
}

func auditShards() {
	if awaitShards(); !stopFollowing(61) {
		return
	}
	want := map[string]string{}
	for i := range shardNodes {
		if isPrimary(i) {
			for key, content := range contents(shardAddr(i)) {
				want[key] = content
			}
		}
	}
	if note("the cluster ends with %d keys", len(want)); len(want) < 500 {
		trouble("the source has too few keys")
	}
	expectCopy(61, "`follow`", contents(pool.gateways[0].Addr), want)
}

func init() {
	workloads["shards"] = (*Client).writeShards
	alone := func(fault func(dice)) func(dice) {
		return func(d dice) {
			shardFault.Lock()
			defer shardFault.Unlock()
			fault(d)
			d.pause(500, 1500)
			awaitShards()
		}
	}
	faults["fail-over"] = alone(func(d dice) { // by force, the former primary's last writes are lost
		ask(shardAddr(d.shardNode(false)), []any{"CLUSTER", "FAILOVER", "FORCE"}[:2+d.Intn(2)]...)
	})
	faults["kill-shard"] = alone(func(d dice) {
		i := d.shardNode(d.Intn(4) != 0)
		shardNodes[i].Process.Kill()
		shardNodes[i].Wait()
		d.pause(3500, 5000)
		startShardNode(i)
	})
	faults["drop-shard"] = alone(func(d dice) {
		i := d.shardNode(true)
		ask(shardAddr(i), "CLIENT", "KILL", "TYPE", "replica")
		ask(shardAddr(i), "CLIENT", "KILL", "TYPE", "pubsub")
	})
	faults["move-slot"] = alone(func(d dice) {
		slot, from, to := slotOf(fmt.Sprint(d.Intn(shardTags))), 0, 0
		for from == to || !isPrimary(from) || number(ask(shardAddr(from), "CLUSTER", "COUNTKEYSINSLOT", slot)) == 0 {
			from, to = d.Intn(len(shardNodes)), d.shardNode(true)
		}
		giver, taker := ask(shardAddr(from), "CLUSTER", "MYID"), ask(shardAddr(to), "CLUSTER", "MYID")
		var replies []any
		tell := func(i int, words ...any) bool {
			return until(20, func() bool {
				reply := ask(shardAddr(i), words...)
				replies = append(replies, reply)
				return expect(61, shown(reply) != "NOREPLICAS", "the source cannot move a slot while it is followed", "%s", reply)
			}) && !failed(replies[len(replies)-1])
		}
		hasMoved := tell(to, "CLUSTER", "SETSLOT", slot, "IMPORTING", giver) && tell(from, "CLUSTER", "SETSLOT", slot, "MIGRATING", taker) && until(10, func() bool {
			keys, _ := ask(shardAddr(from), "CLUSTER", "GETKEYSINSLOT", slot, 1000).([]any)
			tell(from, append([]any{"MIGRATE", *subnet + "1", 22900 + to, "", 0, 5000, "REPLACE", "KEYS"}, keys...)...)
			return len(keys) == 0
		}) && tell(to, "CLUSTER", "SETSLOT", slot, "NODE", taker) && tell(from, "CLUSTER", "SETSLOT", slot, "NODE", taker)
		if !hasMoved {
			trouble("the source's cluster does not move a slot: %.200s", fmt.Sprint(replies))
		}
	})
}
