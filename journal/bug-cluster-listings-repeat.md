# A client that asks every gateway gets each key from each (open: no rule avoids it)

**How it shows.** With `--cluster` and three gateways, redis-py's `scan_iter()` yields each key three times. So does `KEYS`, if it is sent to all, and `DBSIZE` adds up to
three times the count. Two tests had come to demand that. They now demand only that no key is missed.

**Cause.** Each gateway answers for the whole pool. We promise that any one gateway lists every key, and a gap is worse than a repeat.

**No rule gives both.** Take gateways A and B, and a pool with one key. In one run, a client asks A for `KEYS *` and then B, and joins the answers. In another, one client asks
only A, and then a second on the same machine asks only B. The gateways get the same bytes at the same times in both. In the second run both must list the key, so they do in the first.

Both runs are made by stock clients. We recorded what redis-py 8's `RedisCluster` sends. Its `keys()` and `dbsize()` ask **one** gateway, and `scan_iter()` and
`keys(target_nodes="primaries")` ask all. A connection carries the same greeting either way. `CLUSTER SLOTS` goes over another connection, to one gateway.

| rule | fault |
|---|---|
| The first gateway answers, and the others find nothing (built, and taken out) | A client that asks another one, or has an old map, finds an empty pool. |
| The gateway that has run longest answers (built, and not kept) | The same, for a client that asks one. |
| Each answers for its own hash slots, as in Redis | `RedisCluster.keys()` misses most keys, and any scan misses the hash slots that move meanwhile. |
| The same, but only on a connection that has sent `CLUSTER SLOTS` | The connections that list have not sent it. |
| The same, but only on a second port, which `CLUSTER SLOTS` names | `RedisCluster.keys()` goes to that port too. |
| A gateway finds nothing if that address has just asked another | The second of two clients on one machine finds nothing. |
| `SCAN` alone answers by hash slots, on a second port, since `keys()` does not use it | `scan_iter(target_nodes="random")` goes to that port too, and misses most keys. |
| The cursor says which gateways a client has asked | Each gateway gets its own `SCAN 0` first, and its own cursors after that. |
| `CLUSTER SLOTS` tells each client of one gateway, which has all hash slots | Both hold, because no client learns of a second gateway. But one `MOVED` would tell it, so keys have no homes. That is a gateway without `--cluster`, which is there already. |

The last three rows are from a second reader, who attacked this argument and could not break it.

**A third reader tried the one gap.** The argument takes it that the client asks B, but `CLUSTER SLOTS` decides whom it asks. If the first run of hash slots also lists all other gateways as its replicas, redis-py 8
takes them for replicas, and still sends each its keys. We tried that on three gateways, by rewriting the reply in the client. `scan_iter()` did yield each of 300 keys once. But:

- redis-py's `Lock` fails with `NOSCRIPT` on the keys of the other two, for it loads its scripts on primaries only.
- A `MOVED` makes a gateway a primary again. After a fourth had joined, the same scan gave 600 and 900 keys, until the client fetched its map anew.
- ioredis lets "master" win over "replica". It found three masters, and 900 keys.

So a client like ioredis asks each gateway that has hash slots, whatever else it is told, and for that client the argument holds as it stands.

**Tests.** `gateway::cluster::a_client_that_asks_every_gateway_gets_each_key_once` is expected to fail. `a_client_that_asks_any_one_gateway_gets_each_key_once` holds the promise.
