# Homes inside a gateway

**Problem.** The main job's users are 400 Redis clients with one or two calls in flight each. Every thread of a gateway served its own
connections, and so talked to all 24 boxes. Its frames were nearly empty, its cache held what every other thread's held, and its writes of
hot keys raced the other threads'. A frame costs a system call at each end, so the gateway did half of Valkey's peak.

Throw-away prototypes had shown that it helps to give each key a **home**, one server through which its calls go, but only if a home talks to
few boxes. They had tried whole gateways as homes. Most Redis clients are not cluster clients, so we built homes among the threads of one gateway first.
[cluster.md](cluster.md) is about homes between gateways.

The figures below are `onsale-wide` on 24 boxes, with 300,000 to 500,000 keys, in runs of 1.5 to 3 s. The machine is a 32-core EPYC guest whose system calls are about twice as
slow as those of the machines in older entries, and whose host at times took 1 to 4% of its time. That decides any p99, so we compared peaks and medians.
Single runs differ by a tenth. [The earlier benchmarks](earlier-benchmarks.md) have the careful figures.

## Few boxes for each home

A partition is now a run of Redis's hash slots, and neighbouring partitions share their three boxes (87e5735). The boxes' shares are laid end to end
and cut into three rows, which is McNaughton's wrap-around rule from scheduling. It works for any sizes and racks, and gives 24 equal boxes 8 triples.

The price is in rebuilds: a lost box has 2 peers to be read from, not 23. At the target that is 750 GB from each, or about 8 minutes at half of a
25 Gbit/s link, which is within the 15 that we aim for. It is still written to many boxes. In return, of the 2,024 ways to lose three of 24 boxes only 8 lose
data, where about 350 did. We did not build a placement with each box in two triples. It would halve the reading, and double a home's boxes or its number.

A rebuild scatters the lost replicas. When boxes are evened out, the partitions that have strayed are moved first, so a box that takes the lost one's place gets them back.
Boxes that are *added* break triples up, and nothing mends that yet.

## Which threads are homes

| thousands a second, closed loop | threads of load, gateway, boxes | peak | µs an operation: gateway, boxes |
|---|---|---|---|
| no homes (fca4ee5) | 6, 16, 8 | 274 | 58, 29 |
| all 16 threads are homes, and have connections too | 7, 16, 8 | 375, 390, 442 | 40, 14 |
| 8 of 16 are homes, and have connections too | 7, 16, 8 | 328 | 37, 11 |
| 4 of 16 are homes, and have no connections | 10, 16, 5 | 391 | 32, 8 |
| **8 of 18 are homes, and have no connections** | 8, 18, 5 | 500, 422 | 34, 9 |
| the same with 17 threads, boxes that poll in turn, chained batches and rounds | 8, 17, 6 | 563, 581 | 28, 7 |
| that, with all 17 as homes | 8, 17, 6 | 428 | 38, 11 |
| Valkey, 16 shards, no replicas | 15, 16 | 501, 625, 515, 562 | |

We had expected every thread to do both, as in Dragonfly (3695f96). But the boxes' work follows the number of links and not the number of calls, so fewer homes are better. And a home
with connections of its own is the busiest thread, and makes each of a call's round trips wait behind its clients' system calls. So half of the threads are homes and
have no connections (64d31b5). Half also suits deep pipelines. It will not suit every mix: `--home-threads` changes it, and nothing does so by itself.

## Frames that fill themselves

Under load a link already had one frame in flight. But three links then keep three rhythms, and a call's next verb usually just misses a frame. In **rounds**
a thread's links send together, and again when all have been answered. There is no timer and no setting, and an idle thread sends at once.

| | rounds | no rounds |
|---|---|---|
| 24 boxes, peak | 563, 581 | 544, 552 |
| 24 boxes at 300,000 a second, median write, µs | 741, 745, 696 | 737, 749, 692 |
| its p99 | 3,375, 3,112, 2,490 | 2,539, 2,965, 2,015 |
| 3 boxes, peak | 551, 549 | 506, 518 |
| 3 boxes at 300,000, median write | 536, 511 | 782, 667 |
| its p99 | 1,482, 1,433 | 4,915, 1,826 |

On 24 boxes they gain little, and their p99 was worse in all three pairs: a round waits for its slowest box, and four boxes shared each core. On three boxes, where links have no window, they clearly win. They stay.
The switch `TRIAL_NO_ROUNDS` is in 64d31b5, and 03add5c removes it. A fixed gap of 200 or 300 µs between rounds saved the boxes a tenth of their work, and gained nothing that we could see.

**The largest single gain was not the gateway's.** A tenth of its time went on waking the cores of sleeping boxes. Boxes that share a core now poll in turn, which took the peak from
422 to 536. It matters only where boxes share cores, as in a benchmark on one machine.

## The hottest home

Under Zipf 0.99 the hottest of 8 homes has about 18% of the calls. We first cut the hash slots by load whenever that took a fifth off the busiest home. That was no better
(542 against 563 and 581), because a cut in the middle of a triple gives most homes six boxes, and a hot key's calls are cheap ones: its writes share steps, and its reads hit
the cache. So the runs are cut by load only if that gains 40%. The reads of a hash slot that has more than a whole home's share go to all homes.

## The gateway that `up` starts

All of the above was measured with pinned threads, which poll. We had not looked at the default, and it had become slower: 400 clients got 95,000 calls a second from
`ppool up`, where cd4b3cd gave 135,000. It had four threads, so only two served connections, and those are the limit for thin clients. And a thread that may sleep was woken
by a system call for nearly every call that it was handed.

Unpinned threads, three boxes, single runs of 1 s on a quiet machine. The builds of this commit had no link-time optimisation, and cd4b3cd does not sign its frames.

| threads | 400 clients, thousands a second | at 100,000 a second: write p50 and p99, ms | 50 clients with 32 in flight |
|---|---|---|---|
| 8, half are homes, and they sleep at once | 199 | 1.4, 3.9 | 149 |
| 8, half are homes, and they poll for 0.3 ms under load | 217 | 0.8, 2.0 | 265 |
| 8, all do both, and hand only writes on | 271 | 1.1, 2.6 | 327 |
| 2, one is a home | 52 | overloaded | 128 |
| 2, both do both | 70 | overloaded | 144 |
| 4, all do both | 138 | 3.9, 15 | 224 |
| 16, half are homes | 416 | 0.8, 2.4 | 319 |
| 16, all do both | 393 | 0.9, 2.9 | 405 |
| cd4b3cd, with 4 and with 16 | 160, 418 | 2.1, 8.4 and 0.9, 2.6 | 303, 455 |

With 17 pinned threads at 350,000 a second, the write p99 was 1.6 ms with separate homes and 2.7 ms without. So separate homes have the better tail, and shared ones the
better peak when threads are few. A gateway with under 8 threads on under 6 boxes now shares, unpinned threads poll briefly under load, and `up` gives a gateway up to 16 threads.

## Redis's own order

With 32 calls in flight on each connection, strict order does 0.53 to 0.68 of `--order key`, where it did a third. The homes are then the limit, since each read is two
errands: its watermark, and itself. We thought that homes had made the guess at which keys are hot needless, but without it the peak was 493, 554 and 645, against 534, 633 and 693.

Not built: overlapping a write's look with the reads before it, which would save one round trip in about nine.

## What crosses threads

A call is sent as a closure with an absolute deadline, and its outcome comes back the same way. Memory accounts stay with the connection's thread. An update takes what it needs
from its home's workspace, and if that has none at hand, runs on the connection's thread as before. If the home does not answer by the deadline, a write is [called off and refused](bugs/a-late-home-leaves-writes-unknown.md), or is `UNKNOWN` if it has been sent.
The simulator runs each thread as a process of its own, so it can pause or cut off a home alone.

We did not use the runtime's channels. Waking a task on another thread took a global lock and a system call, even if that thread was polling.
