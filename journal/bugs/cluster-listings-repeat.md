# Bug: a client that asked every gateway got each key from each

**How it showed.** With `--cluster` and three gateways, redis-py's `scan_iter()` yielded each key three times, and `DBSIZE` added up to three times the count. A job that refunded each order did so three times.

**Cause.** Each gateway answered for the whole pool, because we promised that any one gateway lists every key. That promise is given up for cluster gateways. Redis Cluster does not make it either.

## Shares that leave no gap

Each gateway lists its own hash slots. That is right while the map stands still. But a client takes the list of gateways once, and asks them one after another, for as long as it likes.
If it has finished A, and C joins, then B's share is another than the client's list assumes, and nobody is asked for C's.

| option | verdict |
|---|---|
| The map's digest in the cursor, and list everything if it has changed | It misses a change between A's last page and B's first, for `SCAN 0` carries nothing. |
| The oldest gateway lists all, and the others nothing | A join then changes no share. But programs that scan a node and delete on the same connection would get `MOVED`, and so would tools that read each node's keys. A death still needs an overlap. |
| Each lists all the shares that it has had lately | Fewer repeats. But a gateway may tell a client of a map that another never held, so a map could be told only once all have shown it, which delays a failover by two beats. |
| Refuse a listing around a change | A client that asks node by node gets an error with no fault of its own. |
| **List everything around a change** (chosen) | The gateway that told the map is in it, and knows if its map has changed since. One gateway that lists everything is enough. |

"Around" has four parts, each for a client that would otherwise miss keys:

- **While maps differ, and a minute after a change.** That covers the time between the list and the first page. The overlap is on the cards, so it lasts for all while it lasts for one.
- **While a scan from before goes on.** A listing of a large pool takes hours, and B's scan begins only after A's. Each page of a share prolongs the overlap. The share is in the cursor, so it survives a restart.
  To keep cursors below 2^53, shares are whole grains of 32 hash slots.
- **On a connection from before the change,** until it has fetched the map or sent 16 calls in a row to the right place. An idle client never learns of a new gateway, and its nightly job would miss that share.
  The price is that a connection which only lists or counts goes on getting everything until it asks for the map.
- **A gateway that is cut off** is not in the map that it tells. So it tells that map 750 ms late, when the others have noticed.

A change before any client has taken a map or a listing has no overlap, or every new cluster would repeat keys for its first minute. That is why `up` waits with `CLUSTER INFO`.

**What is left.** A client with an old list that connects more than a minute after a change sends the same bytes as one with a new list, so no rule serves both. Redis Cluster misses keys there too.
And if all gateways start anew amid a listing, none remembers that there were clients.

**Tests.** The simulator's `gateway/listings.rs` has twelve clients list through each of seven kinds of change, a scan of minutes, and an idle client.

## Why one gateway cannot list all as well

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
