# How much of a pipeline may run at once

**Problem.** Redis runs a connection's commands one after another, and applications lean on that: after `SET data`,
`SET ready`, nobody sees `ready` and then misses `data`. Here each command takes round trips, and different keys
live in buckets that know nothing of each other. One at a time is correct, and slow. The first gateway did a third of
Valkey's peak, and even without any order across keys (`--order key`) not much more.

## What can overlap unseen

- Neighbouring commands on one tag become one atomic update. Bare GETs and SETs of one key become one get and one put.
- Writes to different tags cannot overlap. The second may be read as soon as it is sent, and nothing ties it to the
  first. Nor can a write overlap the reads before it, which may have to be repeated.
- Neighbouring reads can, given proof that no later one found an older instant. Three proofs were built:

| proof | work for each read | a key that changed meanwhile costs |
|---|---|---|
| Two looks (b603aca): get all, get all again, compare versions. | two gets; for an absent key, an update too | two round trips, and all later reads again |
| Glance, then get (662b1e0): one slot of one follower shows what is committed, and the get must find no more. | a get and one verb | the same, but a key known to be restless ends its batch beforehand |
| The same, staggered (174ffb5, kept): a read waits for the glances before it, not for their values. | a get and one or two verbs | one round trip, if it is known to be restless |

Under Zipf 0.99 the hottest key changes, by our estimate, several times in a loaded round trip, so the last column matters most.

`read_batch.rs` has the argument, and a test against a model with any delays, which fails if a watermark is not waited for or
not checked. `gateway::order`, on real processes, passes without that check: loopback is too even for it. The simulator's
`gateway` test does not.

## Where the time went

`onsale --gets-and-puts`, 200,000 keys, 4,096 calls in flight, closed loop, thousands a second. One run of 2 to 4 s each,
on 32-core EPYC guests. They differ by a fifth, also from minute to minute, so small steps prove nothing. From the third
row on, the library was getting faster as well.

| change | | what we saw |
|---|---|---|
| as it was | 431 | 8 + 12 + 12 threads left no core over, so **nothing was pinned**. The boxes used 4 of their 12. |
| 8 threads of load, 6 of boxes and 16 of the gateway, pinned | 721 | The load dealt its calls round the connections, so batches fell apart. |
| glances; each call to the least busy connection | 962 | With 4 threads of load it was they that ran out, at 339 to 801. |
| calls made together share a connection, up to 16 | 772 | Worse. Such a batch is some 20 round trips in a row, so frames were nearly empty: 0.8 sends a call. |
| up to 8, with one frame in flight to each box | 1,010 | Up to 4: 1,083. Up to 16: 836. |
| writes on connections of their own, as Valkey's always were | 1,179 | |
| staggered reads; the library's quick get and its executor | 1,503 | Reads and writes on the same connections: 1,355. |

What is left is system calls, 40 to 50% of the gateway's CPU when last profiled. A deep batch is many round trips with
little in each, and a shallow one is a send and a receive for few commands.

**Wrong guesses.** That the second look was the main cost: glances alone changed little until the batches were mended.
That a window of one frame would help: it gave 4 to 11% against two at first, and nothing once batches were short, so it
was dropped (the last three rows have it). That BBR on the clients' sockets held up replies: cubic made no difference to the gateway. That the gateway's
allocations and copies were worth a hunt: none of them passed 6% of a profile.

## Against Valkey

e05fddf against Valkey 9 with shards of three, `appendfsync always` and `WAITAOF`; the same client, and cubic, for both.
Three rounds in turn, thousands a second. **In the first two, the host's other tenants took 7% of the processor's time.**

| | busy host | busy host | quiet host |
|---|---|---|---|
| Valkey, 8 shards and 10 | 600, 938 | 885, 819 | 1,434, 1,473 |
| the gateway, twice | 969, 1,044 | 1,129, 917 | 1,277, 1,465 |
| with reads and writes on the same connections | 912 | 870 | 1,173 |
| the same with `--order key` | 1,364 | 1,313 | 1,602 |
| the gateway and the client at b603aca | 121 | 223 | 510 |
| goodput of Valkey | 10 | 8 | 155 |
| goodput of the gateway | none | none | 388 |

So the gateway's peak is level with Valkey's, and not clearly ahead. Its goodput was 2.5 times Valkey's in the one round
that could measure it. Its threads poll, on 22 cores; Valkey's use about 12.

**That comparison of goodput is withdrawn.** Valkey's replicas had [Nagle's algorithm on](measuring.md#valkey-with-replicas-and-wait), which delays their acknowledgements.

redis-benchmark, 256 bytes, 100,000 uniform keys, 16 gateway threads, pinned in both. One run each in the first round,
when the host took 20% from b603aca: the rates are low, and the gains overstated.

| connections x depth | b603aca | e05fddf |
|---|---|---|
| GET, 64 x 32 | 467 | 1,329 |
| GET of absent keys, 64 x 32 | 507 | 2,174 |
| SET, 64 x 32 | 79 | 140 |
| GET, 1 x 64 | 35 | 117 |
| SET, 1 x 64 | 7.0 | 9.2 |
| GET, 64 x 1 | 60 | 117 |
| GET, 900 x 1 | 249 | 309 |
| SET, 900 x 1 | 198 | 331 |

**Choice.** Strict order is the default, because a client cannot know that it was given less. With short batches on many
connections it costs about a third of the throughput. On one connection that only writes it costs nearly all: an earlier
build did 3,600 SETs a second there, and 63,000 with `--order key`, which is for pipelines of unrelated requests.

## Looking ahead, and what a gateway has written

**Problem.** With the boxes 20 ms away, ten pipelined SETs took 29.5 round trips, a lone one 3.2, and a key's first GET 2.1.

**A third of that was the measurement.** The pool was new, and the mender, as far away, calms a partition's zones one after another. That took about 13 s.
From then on the same build took 2.1 to 2.5 for a SET, and 21.4 to 22.2 for ten. The GET read its record from a far box two times in three.

So a pipeline has its next three writes looked at while earlier commands run. The look holds no turn, so it cannot deadlock, and the write inherits it as a chained batch does.
Records are not written ahead: they travel in the swap's frame, so that would save no round trip. In the simulator ten SETs, INCRs or APPENDs take at most 12.
A write that sets or meets a time to live still checks the clock in a round trip of its own. A look may have been made for an earlier command, so its check would not do.

A write also leaves its value in the cache, and a cached state serves as a read's watermark. So a run of cached GETs takes one round trip.
That run cannot share the round of the next write's swap: if its key turned out changed, nobody could tell whether that was before or after the swap.

### A watermark that loses the race

Ten writes with three gets after each took 23 round trips on one seed, and not 22. The trace shows why: a write ends on two boxes, and a question for the next watermark that the third had yet to answer was dropped, and asked again.
It gets half a millisecond after the write, and the count is at most 22 on one thread and on three. Keeping the question for the next turn would need no timer, but a connection moves between threads and a question cannot. This was not timed on real processes.

### Throughput

A 32-core EPYC guest, the on-sale's mix on 300,000 keys, which fit the cache, and 400 clients. 14 cores of load, 12 of gateways and 5 of boxes. Closed loops of 1 s after 1 s,
in thousands a second, three runs in turn. Every answer was checked, and no call failed. **Valkey was not run here; it had done about 1,500 on the first row and 590 on the third.**

| | adf3334 | with all that was kept |
|---|---|---|
| 32 in flight, 24 boxes | 457, 561, 498 | 680, 659, 699 |
| the same, 3 boxes | 648, 783, 766 | 768, 762, 883 |
| cluster clients with 2 in flight, 24 boxes | 374, 399, 364 | 413, 384, 414 |
| their write p99 at 250,000 a second, ms | 5.4, 4.7, 6.5 | 3.0, 2.7, 2.4 |
| only SETs, 32 in flight, 3 boxes | 278, 304, 279 | **237, 292, 285** |

An earlier build had a switch for each part. It also had two that were dropped. With **tokens**, the connection's thread finds a cached value, and one task of the home checks
all such states against the slots. With **bundles**, a thread's letters leave together once its ready tasks have run. The build with everything ran before its variants each time, which may have cost it a little.

| | 32 in flight, 24 boxes | cluster clients |
|---|---|---|
| before | 462, 573, 625 | 349, 351, 407 |
| with everything | 575, 622, 648 | 331, 390, 432 |
| without caching what is written | 535, 592, 601 | |
| without marks ahead of a frame's reads | 562, 573, 576 | 398, 402, 420 |
| without tokens | **644, 654, 700** | 441 (one run) |
| without bundles | **601, 637, 706** | **413, 438, 415** |
| looking ahead however busy the thread | 598, 602, 648 | |
| homes that never spill | 608, 692, 778 | 435, 386, 425 |
| half as many homes | 479, 520, 660 | 467, 433, 494 |
| a home's lag counts once | | 399, 406, 451 |
| rounds at least 100 µs apart | | 379, 426, 412 |
| four gateways, not two | | 348, 398, 413 |

**Wrong guesses.** Tokens and bundles save work, and yet lost. Perhaps a token that fails costs a hot key's get a round, and a bundle waits for other tasks' system calls; that was not traced.
Spilling only at four times the others' lag, and not twice, gave the mix 678, 726 and 736, but SETs alone 201, 206 and 264. So it stays.
Fewer homes suit thin clients and not pipelines, so their number should follow the load too. That is not built.

Not measured apart: gets as plain data with lasting tasks, and cached watermarks. The profile is flat. In one taken on an overloaded machine, the kernel had 28%, copies 5% and the allocator 8%.
