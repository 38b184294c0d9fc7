# Gets through a gateway

## The problem

With 400 clients and 24 boxes, a gateway did 355,000 calls a second of `onsale-wide` in a closed loop, and 401,000 with 32 in flight on each connection. Valkey did 550,000 to 840,000, and 1.8 million.
A prototype on the former agreement had come level with Valkey, by a cache that one word on two boxes validated, and by writes of one round trip.

All figures are thousands a second, on 32-core EPYC guests with 300,000 keys. The load had 16 cores, the gateway 11, the boxes 4, and meta and the mender one. No answer was wrong.

## The comparison was not fair

`scripts/bench-table` gave the load 14 of 32 cores, and against Valkey the load was then the limit. It has 16 now.
Valkey's closed loop was also far better with four I/O threads in each shard than with one: 778 against 550. So its goodput is now the best of several settings, as its pipelines were already.

## Where the time went

The homes were the limit: 152 with two of them, and 355 with five, which is 13 to 14 µs a call. No function had 4% of their profile.
Each get was a boxed closure, a task and a boxed result, with a lock each way. A pipelined one was two of those, for it asked for a watermark too. And the cache kept only what it had met twice, so each write cost two misses.

## Options

| option | verdict |
|---|---|
| **Gets as plain data, and one task at the home that answers all that are cached** | Chosen. It runs the library's own quick get, in two halves. Whatever needs a step is declined, and goes the old way. |
| **A home caches what it writes, and all that it reads** | Chosen. The library's own cache is as it was. |
| **A cached value is its own watermark** | Chosen. A home tells which values it had before it last wrote to the asking thread. A pipeline of those takes one round trip, and not three. |
| **A turn that runs GETs from the input, with no request** | Chosen. |
| A second loop for plain connections, with its own reads and writes | It would repeat the rules for pauses, closes, stops and memory. The rest of the loop takes a tenth of a thread. |
| A watch word for each partition, in place of the slots | Not built: see below. |
| Threads that all have connections and a share of the keys | Worse: 324 on 24 boxes, and 523 against 561 on three. A thread that serves sockets makes each round trip longer. |
| Four homes, each with two sets of three boxes | No gain that could be told from noise: 429 against 479, with a lower p99 at 200. With three homes 334, and with eight 411. |
| Known heads for longer | Not built. They last one era, and each sweep of any of 24 boxes ends that. |

## What each change gains

Each column is a single run on a guest of its own, so a tenth is noise. The last two were built with frame pointers.

| | before | the first three changes | with the plain turn, and passes that end at a hot key |
|---|---|---|---|
| closed loop, 24 boxes | 355, 343 | 430, 450 | 479, 376 |
| the same, three boxes | 436 | 491 | 561 |
| 32 in flight, 24 boxes | 401 | 474, 450 | 420, 507 |
| the same, three boxes | 578 | 606 | 816 |
| the same, only gets, 24 boxes | | 1,813 | 2,736 |
| a read's median at 200, three boxes, µs | 317 | 272 | 225 |
| gets that a home makes for each GET of a pipeline | | 1.78 | 1.05 |

The first three changes were not timed apart. `SET` with `NX`, `XX` or `IFEQ` became a call of its own with them, in place of an update.

**A wrong guess:** that to ask for a whole run of gets, and again for those behind a changed key, would waste little. A quarter of the reads are of keys that are nearly always being written. So a pass now ends at such a key.

## In turn with 882a5aae and Valkey

Commit bf15584e ran with 200,000 keys and 24 boxes, in phases of 0.5 to 1.5 s. Valkey had four I/O threads in each shard, or in the first two rows the better of one and four. The first of three runs of those two rows was lost.

| thousands a second | bf15584e | 882a5aae | Valkey | with two replicas and `WAIT` |
|---|---|---|---|---|
| closed loop, `scripts/bench-table` | 351, 372 | 274, 288 | 709, 718 | |
| 32 in flight, the same | 406, 389 | 229, 272 | 1,270, 1,185 | |
| closed loop, cluster clients, six cores for boxes | 386, 368, 345 | 199, 253, 257 | 773, 755, 865 | 367, 369, 394 |
| the same, goodput from rates of 100 to 500 | under 100, under 100, 104 | under 100 | over 500 | 163, 161, 274 |
| the writes' p99 at 100, ms | 2.2, 3.2, 1.9 | 5.5, 3.4, 2.6 | 1.0, 1.3, 0.3 | 1.8, 1.3, 3.4 |
| `onsale-holds`, closed loop, 14 cores of load | 324, 315, 358 | 238, 223, 239 | | |
| plain clients on three gateways, the same | 301, 245, 310 | | | |
| the same with `--cache-mib 0` | 271, 266, 290 | | | |

Every aim against Valkey is missed. With 32 in flight its load was still full, so Valkey can do more than that.

## Why there is no watch word

A reading of two boxes does not survive one that goes back with its memory ([why](calls-without-a-step.md#why-there-are-no-alarms)). So the word would be read on all three, and would save no frame and no round trip. It would save only the work for each key.

| of a home's time | closed loop | 32 in flight |
|---|---|---|
| frames: the kernel, signing and polling | 52% | 50% |
| writes | 26% | 26% |
| all gets, with those that miss or meet a write | 18% | 19% |

Homes have five of the gateway's eleven cores. So the word can save at most 9% of the gateway's time, and less by the misses, by its own marks on each write, and by a cache that all threads share. That is a bound from the profile: no such cache was timed.
Against that, every swap of every writer would clear a word. One write by another gateway would empty a partition's cache, and to fill it again takes a grace. Three slots need no new rule, and a stranger's write costs only its own bucket.

## What is left

**A connection is a queue, and its service time is counted in round trips.** A write takes four, a get one, and a get of a key that is being written up to four. A round trip takes 150 to 300 µs under load, for each frame costs 9 µs to send on these guests, and six boxes share a core.
Redis's order lets nothing pass a write. So at 300, each of 400 connections is busy for most of the time, and the p99 is 6 ms while no thread is full. The prototype's writes took one round trip. To come level needs that, or copies that are made at once, and not cheaper gets.

A write that shares a step with others is not cached, which costs the hottest keys' gets a round trip.

## The cluster clients' p99 of seconds

[On separate machines](where-the-time-goes.md) cluster clients had a read p99 of 1.3 to 3 s, with half of all cores idle. One machine shows the same, with eight gateways, boxes 10 ms away, and 16 clients with 64 calls in flight each. These are single runs, before this change.

| | calls a second | a read's median, ms | its p99 |
|---|---|---|---|
| Zipf | 3,280 | 83 | 1,593 |
| uniform keys | 4,719 | 162 | 671 |
| Zipf, four connections to each gateway | 6,905 | 82 | 624 |
| Zipf, `--order key` | 7,586 | 119 | 314 |

So it is the same queue. The connection to the gateway of the hottest keys is the slowest, and a closed loop piles all of a client's calls up there. The load itself shares no queue among its clients.
