# The cost of a call, outside the agreement

**Problem.** With 16 servers a call of `onsale` cost a server 10 µs, where the bare verbs cost 2. How much of that is not the agreement's?

**Choice.** The heap that a pinned thread touches at its start gets huge pages. Nothing else here gained 5%.

All runs were on 32-core EPYC guests: 16 servers, 3 boxes of 4 threads, 300,000 keys. No answer was wrong.

## The roofline

- **Throughput.** The bare verbs, in rounds, peak at 5.5 million a second. They cost a server 2.1 µs and the boxes 1.9. The pool's boxes take about 3 µs of their 12 cores, so the servers are the limit:
  16 of them do 16 ÷ *c* million calls a second, if one costs *c* µs.
- **Latency.** A round costs about 76 µs with no work in it (measured at d7466306), mostly in the kernel's TCP on both sides. Work for a share *u* of a server's time stretches it by 1 ÷ (1 − *u*).
  The bare verbs' write p99 is 0.58 ms at 2 million calls a second, and 0.86 at 3.5.
- **Goodput.** If the slowest hundredth of the writes takes *n* rounds, 2 ms hold up to 16 ÷ *c* × (1 − *n* ÷ 26) million a second. So 2 million need a call of 5 µs *and* a p99 of 10 rounds.

## Where the time goes

Before the flat write, gets alone cost 3.8 µs, and puts of uniform keys 39, in one run on a busy host. So writes were half of `onsale`. A tenth of a put was `memcpy`, and most of that moved futures.
With the flat paths, a server's profile in a closed loop has no function above 5%:

| | share |
|---|---|
| the kernel | 15% |
| the load's own: its ledger, checks, dice and tally | 13% |
| signing frames | 5% |
| checksums and hashes | 4% |
| `memcpy` | 4% |
| the allocator | 3% |
| reading the clock | 2% |

The rest is spread over the get and the write. At 800,000 calls a second the kernel has 30%, idle polls included.

## What each change gains

One binary with switches, before the flat paths, three times in turn. The host took under 1%.

| | a closed loop, thousands a second | the writes' p99 at 800,000, ms |
|---|---|---|
| none | 1,491, 1,491, 1,561 | 3.00, 4.16, 2.24 |
| **huge pages for a pinned thread's heap** | 1,739, 1,663, 1,619 | 1.84, 2.10, 2.21 |
| 60 `PAUSE`s between two idle polls, for a core's sibling | 1,472, 1,502, 1,509 | 2.44, 2.52, 2.06 |
| the executor prefetches 8 lines of the next task | 1,423, 1,398, 1,541 | 2.41, 2.59, 2.33 |
| or 40 | 1,368, 1,433, 1,533 | 2.42, 2.47, 2.18 |
| five threads for each box | 1,403, 1,310, 1,420 | 2.64, 2.62, 2.33 |

Huge pages also won all three runs on a host that took 2 to 10%. [They had been turned off](main-job.md), because a fault on one stalls a thread. Here the pages are touched first and then collapsed, before any call, and the rest of the heap keeps small ones.
The gain is for `bench`, and for boxes and gateways with `--pin-from`. A program that links the library gets it only from its own allocator.

Also without gain:

- **A frozen mender.** The p99 at 800,000 was 2.10, 2.01 and 1.84 ms, against 2.11, 1.82 and 1.97.
- **Two threads for each box.** The peak rose by 3 to 22%, and the p99 at 800,000 by half.
- **Larger buffers for frames.** Growing them is 0.3% of a put, so that was not built.
- **One code unit for each crate.** The build had not ended after 300 s on 32 cores.

## The long stalls

A run at a million calls a second had a write of 268 ms. We guessed at a want of space. Four phases of 7 s say otherwise: free space never fell below a third.

| offered, thousands | the host took | the slowest write, ms | longest stall of a server, ms | suspicions | view changes |
|---|---|---|---|---|---|
| 1,000 | 2.3% | 179 | 12 | 12 | 150 |
| 1,000 | 2.3% | 146 | 12 | 11 | 299 |
| 1,400 | 1.1% | 172 | 15 | 4 | 76 |
| 1,400 | 0.3% | 25 | 3 | 0 | 0 |

So it probably begins with a thread that the host stops for over 6 ms. That a write then takes ten times as long as the stall was not traced.

## Other mixes

Closed loops of 1.5 s after 0.5 s of warm-up, with 882a5aae and with the flat paths, rounds and huge pages, in turn. In the first run the host took about 1%. No call failed.

| thousands a second | 882a5aae | now |
|---|---|---|
| `holds`, too short for much reaping | 519, 627, 695 | 1,470, 1,561, 1,583 |
| 90% puts, uniform keys | 422, 468, 457 | 723, 728, 846 |
| 30% puts and 30% deletes, Zipf | 636, 805, 717 | 1,129, 1,419, 1,336 |
| `onsale` with values of 64 bytes | 1,003, 1,386, 1,302 | 2,665, 2,905, 3,070 |
| of 64 KiB, 10,000 keys | 111, 111, 112 | 141, 146, 145 |
| of 1 MiB, 600 keys | 6.6, 7.5, 7.7 | 6.9, 7.4, 7.8 |

Large values are near their ceiling. With one server, in single runs, gets and puts of 64 KiB and 1 MiB had 0.62 to 0.94 of the bare verbs' rate.
