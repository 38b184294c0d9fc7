# Homes between gateways

**Problem.** With several gateways, each has [homes](homes.md) for all keys. So frames are as many times emptier, and the gateways race on hot keys. Cluster clients can send each
key to one gateway, if the gateways agree on who has which hash slots. But they keep nothing, and never connect to each other.

## Where they meet

| option | why not |
|---|---|
| a key in the pool | It would show in scans and exports, and a full pool could not change it. |
| the mender's map | Gateways could not come or go while no mender leads. |
| gossip | It needs a second port, with its own authentication. |
| **cards in the boxes' scratch space** (chosen) | It is how clocks are compared already. It allows 128 gateways. |

## Nobody agrees on anything

Any gateway can serve any key, so a wrong map costs only time. Each gateway works the map out from the addresses and threads on the cards. A gateway counts as dead after 750 ms, and all then spread out again.

The one danger is a client that is sent back and forth until it gives up, which would be a failed call with no fault. Our first idea was to redirect only once the map had
been the same for a second. That fails if two gateways see different boxes for longer. Instead a card carries a digest of its gateway's map, and a client is sent only to a gateway whose digest
equals the sender's. Until then it is treated as before.

A second trap: if `SET k 1` is redirected and the `SET k 2` behind it is served, they take effect in the wrong order. At first a gateway served everything while the maps differed, and a connection
took a new map only when it had no command waiting. A reader showed that this is not enough, since the rest of a pipeline may still be on its way. Now a gateway stops redirecting a hash slot only when it
becomes that slot's home, or the other has died. Redis Cluster has that much too.

A third is in `SCAN` and `DBSIZE`, which cluster clients send to every node: see [listings](bugs/cluster-listings-repeat.md).

## Load: built, and taken out

A card had the 24 quantiles of its gateway's load. From all cards each gateway worked out where its own run should begin, and moved that boundary if it was off by 15% of its share,
at most every 2.4 s, and only above some 16,000 calls a second for each gateway. The code is in `slot_map.rs` of 0f18815.

**It failed calls with no fault.** ioredis's automatic pipelines send again only if every command of the batch got the same `MOVED`, and otherwise hand the errors to the program. With two gateways and a hot key,
four runs of four had 23 to 87 errors in 55,000 to 76,000 calls. Redis moves a slot only when an operator does, and clients lean on that.

| option | verdict |
|---|---|
| Serve a slot that has moved by load, with no `MOVED` | Clients fetch the map only on `MOVED`, so none would follow, and nothing is gained. |
| The same for a while, and then `MOVED` | It only puts the errors off. |
| A flag that is off by default | It keeps the code, for a gain that nobody has measured. |
| **No balancing** (chosen) | Shares go by threads alone. It deletes the quantiles, and the boundary that each gateway chose for itself. |

**What it gained** was never measured by itself, in calls a second or in latency. It could do no more than even the calls out. Under Zipf 0.99 the hottest of 8 equal runs has about 18% of the calls, where 12.5% is fair,
and between the threads of one gateway, evening that out [gained nothing](homes.md#the-hottest-home): a hot key's calls are cheap ones. What is lost is the case of one very hot tag.
With 40% of all calls on it and two gateways, one has 70% of the calls, which balancing could bring to half. Give such a cluster larger gateways.

We do not list other gateways as a hash slot's replicas. `CLUSTER NODES` cannot say that a node is both a primary and a replica, and few clients read from replicas unless told to.

## How many gateways

On one machine, 16 gateways of one thread did 290,000 a second, and two of eight threads 455,000, where one of 17 did 423,000 (single runs, before boxes polled in turn). Small gateways lose twice: a client's two calls
never share a packet, and each gateway is a home with connections of its own. So `bench --cluster` starts few large ones.

## Not built: passing on a contended key's writes

Plain clients on many gateways still race on hot keys, one racer for each gateway. On separate machines, with 24 gateways and a round trip of about 15 ms, 458 of 1.8 million calls missed their deadline so.
Passing those writes to one gateway needs connections between gateways. We made the turns fairer instead, and tell such users to use cluster clients.
