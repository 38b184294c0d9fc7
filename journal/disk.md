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

**The aim was a third of Redis, and this was a seventh.** With three files syncing side by side, one sync on this disk took 230 µs and 35 µs more for
each page. Redis appends a whole batch to one or two pages. A pool dirties one random page of the index on each box for each SET, so by that measure even four perfectly batched
syncs in a row would give about 14 thousand a second. To do much better a box would need a log, and then recovery code.

## What did not pay

- **Writing zeros first.** Alone, a sync of pages that `fallocate` had only reserved took three times as long as one of written pages. But `init` writes the index
  anyway, and the pool got no faster. It cost `up` three seconds.
- **A pause between syncs,** of a third of a sync, so that the connections that the last one woke can join the next. It saved a quarter of the flushes, and gave 5.7 and 6.2
  thousand against 6.8 and 5.1.
- **More frames in flight.** One, two and four gave 7.5, 6.1 and 4.8 thousand. A frame that waits in the box cannot take in later verbs.

## A second try: what a page costs

A SET dirties 1.1 pages on each box, and nearly all of that is the one page of the index. So the price of a page matters most. Three files on the one disk, each with
8 random pages to a sync, one run each:

| the pages are changed by | a sync, µs | of which processor time |
|---|---|---|
| stores to a mapping | 759 | 352 |
| `pwrite` | 471 | 120 |
| direct writes of 4 KiB, all submitted at once | 563 | 128 |
| direct writes of 512 bytes | 651 | 106 |

A sync write-protects each mapped page, which interrupts the other cores, and the next store faults. So a box now keeps changed pages as copies, and its sync thread writes
them ([`unsynced.rs`](../crates/membox/src/unsynced.rs)). Writing from the threads that serve would have been simpler, but `pwrite` does not promise to keep a word whole,
and a get could wait for it. The copies also say exactly which bytes are not yet durable, so a get waits only for a change of its own slot.

Seven runs of each in turn, on 3 cores, with others using the same disk. Builds at optimisation level 2, with boxes of 256 MiB and the default pool's index:

| thousands of SETs a second: median (range) | 50 clients | 1 client |
|---|---|---|
| stores to the mapping | 7.3 (7.1 to 11.1) | 0.64 (0.54 to 0.91) |
| **copies, written by the sync thread** (kept) | 8.4 (7.3 to 10.6) | 0.75 (0.56 to 0.91) |
| and the region written once beforehand | 9.3 (8.1 to 12.5) | 0.73 (0.60 to 0.89) |
| and all boxes get their swaps in step, with reads outside those rounds | 7.8 (6.8 to 10.3) | 0.68 (0.58 to 0.95) |
| Redis | 46 (43 to 59) | 4.0 (2.9 to 4.8) |

The ranges overlap, so the gain of about 15% rests on the first table too. A region that is written beforehand is what any pool becomes once its heap has been used, so that was left.
Swaps in step halved a get's median among writes (0.4 to 0.5 ms against 0.7 to 0.9), but gained no SETs, and would let a slow disk hold up the others.

**Wrong guess.** That the four syncs in a row are the bottleneck. A box that skipped the sync between a record and its CAS, which is unsafe and makes two syncs of
four, did 7.1 to 9.4 thousand against 4.8 to 6.6 in the same minutes, while Redis did 32 to 39. That is a quarter of Redis. The safe design, which writes the followers' records beside the primary's,
saves one sync and not two. So it would give about a fifth more at best, for a second order of verbs on the put's path, and was not built.

**The aim of a third is missed: this is between a fifth and a sixth.** With 200 clients the pool does 11.5 thousand, and this disk takes 30 to 60 thousand random pages a second
in all, which is 9 to 18 thousand SETs. Only a log on the box would write fewer pages. Three boxes on three disks do not share that limit.

## With a time to live

`redis-benchmark -c 50 -r 100000` sent `SET` with 64 bytes and `EX 600` to `up` on ext4, and to Redis with `appendfsync always`, in turn. That was bf15584e with debug assertions, on eight cores, beside builds that used the same disk.
The pool did 6.6, 6.4 and **6.1** thousand a second, and Redis **48.8**, 52.1 and 48.9. That is 0.13, so the aim of 0.4 is missed. Without `EX` the pool did 7.3, 7.1 and **6.5**.
