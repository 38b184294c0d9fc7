# A pool on a disk

**The problem.** `up`'s default pool has three boxes on one disk. It took SETs of random keys at a tenth of the rate of Redis with
`appendfsync always`, and a get waited about half as long as a SET.

**Why.** A put makes two swaps in a row, and each takes two syncs. A box serves a connection's frames in order, so every read on that
connection queued behind them: the gets, and also the look with which each put begins.

All figures are from 50 clients with one call in flight each, 64-byte values and 100,000 keys. They were taken on 4 cores of a busy virtual
machine, with ext4 on a virtual disk, so differences under 20% are noise.

| one run each, in thousands of SETs a second; gets among as many SETs | SETs | a get's p50 and p99, ms |
|---|---|---|
| before | 4.3 | 4.4, 9.4 |
| **a second connection for reads** | 5.5 | 0.6, 2.6 |
| and **no location hints**, which cost one more page to sync | 6.3 | 0.6, 2.2 |
| and **one frame in flight** instead of two | 7.1 | 1.2, 3.9 |
| and the region written with zeros when it is made | 6.7 | 1.3, 3.7 |
| Redis | 41, 36 | 1.1, 1.6 |

Later, in turn, with four threads in the gateway and in each box: 4.0 and 4.1 before; 6.8 and 5.1 after; Redis 41. A get's p50 fell
from 5.9 and 5.6 ms to 1.9 and 2.1. Gets now wait for a sync only if their own head, or one within the same 256 bytes, has just changed.
That they still took 2 ms is not explained: sixteen threads on those four cores is the likely cause.

The simulator gives a third of its pools the second connection, and found one fault in 2,500 seeds twice: the acknowledgement of an epoch overtook an abandoned read, which
then touched freed space. Nobody used that answer, but the rule is that no reader gets there. So the acknowledgement now waits for the second connection.

**The aim was a third of Redis, and this is a seventh.** With three files syncing side by side, one sync on this disk took 230 µs and 35 µs more for
each page. Redis appends a whole batch to one or two pages. A pool dirties one random page of the index on each box for each SET, so by that measure even four perfectly batched
syncs in a row would give about 14 thousand a second. To do much better a box would need a log, and then recovery code.

## What did not pay

- **Writing zeros first.** Alone, a sync of pages that `fallocate` had only reserved took three times as long as one of written pages. But `init` writes the index
  anyway, and the pool got no faster. It cost `up` three seconds.
- **A pause between syncs,** of a third of a sync, so that the connections that the last one woke can join the next. It saved a quarter of the flushes, and gave 5.7 and 6.2
  thousand against 6.8 and 5.1.
- **More frames in flight.** One, two and four gave 7.5, 6.1 and 4.8 thousand. A frame that waits in the box cannot take in later verbs.

## Not built

A put still has four syncs of its own in a row; what went is the waiting behind other puts' syncs. Writing the followers' records beside the primary's would
make it three. By the measure above that is the cheapest of the four, about a tenth of the time under load, and only if the CAS does not share its frame with another put's record.
