# `follow` trusted too much

**Problem.** [The first `follow`](following-redis.md) lost nothing under kills and pauses. But tests from outside made it exit with 0 beside a pool that was not its source, delete later sales, and take its source down.
Each case had the same cause: it took something for true that nobody had confirmed. The options below were argued, and only the chosen ones were built.

## The source

A replica hides a key whose time has passed, though a renewal is on its way, and its offset says nothing of its primary's.

| option | outcome |
|---|---|
| Refuse replicas. | It puts the fork on the primary, which is why people follow a replica. |
| Keep a hidden key in doubt until its `DEL` comes. | It mends the key, but not the stop, which must know the primary's offset. |
| **Ask the primary.** | Chosen. A chain shares its history and offsets, so the primary's dumps and its position fit the replica's stream. One change mends both. |

At first the time of that question counted towards the second within which a follower has `caught up`. With a primary that was 1.5 s away, it never did.

A node of a cluster is refused, and so is a replica that takes writes. So is a primary whose clock is behind the pool's: its deadlines come as dates, and its holds would be gone on arrival.

## The stop

It used to succeed with the source out of reach, and with writers still at work. Now the primary is asked twice, a second apart, and no client may have written between.
To demand the same offset twice would never end, for keys go on expiring. So a delete of a key that has a deadline does not count. That second is added to the writers' pause.

## Later sales

| option | outcome |
|---|---|
| A clean stop retires the mark. | It does nothing for a follower that was killed, or that still runs when the old server is flushed. |
| Compare the pool with a new snapshot at a restart. | A supervisor restarts it before the first sale. |
| Sign each copy in its write id. | A delete or a new deadline leaves no trace, and jobs on collections change the id. |
| Gateways refuse writes while a pool is followed. | A restart after the move would stop the sale. |
| **A client's write breaks the claim.** | Chosen. Each gateway thread reads one hidden key after a write, at most once a second. |

That read comes after the write, so that no write waits. The gap is harmless to a follower that stops at its next step, but not to a load, which writes blindly.
So after a clean stop a follower never loads or flushes. It may only go on from the offset of the stop, in steps that read the mark. It then lacks the list of keys with deadlines, and takes any absent key for one that may have expired.
It cannot do that for fields, so a pool that had fields with deadlines does not go on.

The library does not break the claim. It cannot tell a user's write from a gateway's read that ends a field, and the read would be in every simulated run.

## Which writes are repeated

Every keyed write was. Now a list names those that have one result, and all others are copied, so a command that is new to the pool is safe until somebody lists it.
Random commands beside three servers then found one that was listed wrongly: a range by members in a sorted set whose scores differ.
For one that the pool lacks, the source names the keys. Only the keys that a unit writes become stale: before, a `SINTERSTORE` that was too large had its inputs dumped too.

Dumps stall the source, so they are rationed by their bytes, and at most 2,048 are asked for at once. Some key may then always be stale, so `caught up` and the acknowledged offset go by the oldest stale key, and not by there being none.

## What the source is told

`FAILOVER` takes the first replica whose offset equals its own. To acknowledge nothing would end `WAIT`, which is how an operator sees that a write is in the pool. One byte less suits both, since `WAIT` adds a `GETACK` to the stream.
Two more harms came from thinking that through. `SHUTDOWN` waits ten seconds for a replica that is a byte behind, so the truth is told while `INFO` shows a shutdown. And `WAIT 1` would count the pool in place of the replica that a failover promotes, so no more is told than the slowest real replica has.
