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

Any gateway can serve any key, so a wrong map costs only time. Each gateway's card says where its own run of hash slots begins, and each reads the map off the cards. A dead gateway's run
falls to its neighbour after 750 ms, and then all spread out again.

The one danger is a client that is sent back and forth until it gives up, which would be a failed call with no fault. Our first idea was to redirect only once the map had
been the same for a second. That fails if two gateways see different boxes for longer. Instead a card carries a digest of its gateway's map, and a client is sent only to a gateway whose digest
equals the sender's. Until then it is treated as before.

A second trap: if `SET k 1` is redirected and the `SET k 2` behind it is served, they take effect in the wrong order. At first a gateway served everything while the maps differed, and a connection
took a new map only when it had no command waiting. A reader showed that this is not enough, since the rest of a pipeline may still be on its way. Now a gateway stops redirecting a hash slot only when it
becomes that slot's home, or the other has died. Redis Cluster has that much too.

A third, which a reader found. Cluster clients send `SCAN` and `DBSIZE` to every node and add up the answers. We let only the first gateway answer, and the others find nothing. But a client
whose map is old, or lacks that gateway, then finds an empty pool. Any rule that leaves keys to another gateway has that fault, so now each answers for all. Repeats are allowed by `SCAN`, and gaps are not.

## Load

A card also has the 24 quantiles of its gateway's load. From all cards each gateway works out where its own run should begin, and moves that boundary if it is off by 15% of its share.
It does so at most every 2.4 s, since each move makes every client fetch the map.

We do not list other gateways as a hash slot's replicas. `CLUSTER NODES` cannot say that a node is both a primary and a replica, and few clients read from replicas unless told to.

## How many gateways

On one machine, 16 gateways of one thread did 290,000 a second, and two of eight threads 455,000, where one of 17 did 423,000 (single runs, before boxes polled in turn). Small gateways lose twice: a client's two calls
never share a packet, and each gateway is a home with connections of its own. So `bench --cluster` starts few large ones.

## Not built: passing on a contended key's writes

Plain clients on many gateways still race on hot keys, one racer for each gateway. On separate machines, with 24 gateways and a round trip of about 15 ms, 458 of 1.8 million calls missed their deadline so.
Passing those writes to one gateway needs connections between gateways. We made the turns fairer instead, and tell such users to use cluster clients.
