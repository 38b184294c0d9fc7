# The writes' tail, and the cost of a call

**Problem.** [The new agreement](rounds.md) took two round trips off a put, but the library's goodput on `onsale` stayed near 400,000 calls a second,
with a peak of 1.5 million. The writes' p99 set it, and nobody had traced that.

**Choice.** A server of a small pool [sends in rounds](../crates/fabric/src/rounds.rs), as only gateways did. What is left of the tail is on the hottest keys.

## The roofline

The machine is a 32-core EPYC guest, with 16 servers and 3 boxes of 4 threads on loopback, and 300,000 keys.

- **Throughput.** The bare verbs cost a server 2.0 µs a call and the boxes 1.8, and peak at 5.9 million a second. The pool's servers take 7 to 8.5 µs with the load's checks,
  and peak near 2 million. The boxes take 2.5 to 3 µs of their 12 cores, so they are never the limit.
- **Latency.** One `send` takes 9 µs, for it runs the receiver's half of TCP too. A round has three, and takes about 65 µs with no work in it. Work for a share *u* of a server's time
  stretches that by 1/(1 − *u*): about 130 µs at a million calls a second, and 260 at 1.5 million.
- **Goodput** is where the slowest hundredth of the writes takes 2 ms. With uniform keys those take about 7 rounds, which would allow about 1.5 million a second. With the job's skew they take about 17.

The ceiling's goodput is 4.1 million. To reach 0.6 of that, servers would have to spend about half of what they do, *and* hot keys to have no tail. The pool reaches 0.2.

## What makes the tail

Each row is one run of a build with histograms in it, with 2 s at each rate. The host was quiet, but its speed drifted:
the rows marked † had about a tenth less time for a cold put than the second row, whatever their switch. Two more runs lost 15% of their time to the host, and held no limit. No answer was wrong.

| the writes' median and p99, ms | 400,000 a second | 700,000 | 1,000,000 | peak, thousands |
|---|---|---|---|---|
| each link sends at once | 0.40, 1.27 | 0.56, 2.16 | 0.82, 3.46 | 1,820 |
| **links send in rounds** | 0.31, 0.91 | 0.40, 1.43 | 0.53, 2.21 | 1,850 |
| a window of one frame | 0.36, 1.21 | 0.49, 1.97 | 0.77, 3.33 | 1,724 |
| of two | 0.40, 1.44 | 0.59, 2.47 | 0.75, 3.42 | 1,983 |
| at once, uniform keys | 0.38, 1.00 | 0.46, 1.16 | 0.56, 1.52 | 2,411 |
| rounds, uniform keys † | 0.26, 0.66 | 0.30, 0.76 | 0.35, 0.95 | 2,652 |
| rounds, arrivals released every 5 µs and not 50 | 0.29, 0.91 | 0.37, 1.48 | 0.45, 2.33 | 2,107 |
| rounds, a quarter of the pauses for an author or a claim † | 0.27, 0.80 | 0.32, 1.11 | 0.41, 1.72 | 2,157 |
| rounds, no write swaps one replica first † | 0.27, 0.77 | 0.33, 1.11 | 0.42, 1.70 | 2,042 |
| rounds, two threads for each box | 0.40, 1.37 | 0.42, 1.56 | 0.50, 2.10 | 2,336 |
| rounds, 8 servers | 0.27, 0.89 | 0.40, 1.79 | 0.81, 72 | 1,313 |
| at once, every get takes a step | 0.41, 1.43 | 0.56, 2.33 | 0.80, 4.23 | 1,528 |
| at once, gets share no reads | 0.37, 1.30 | 0.52, 2.13 | 0.66, 3.01 | 2,189 |
| the bare verbs, at once | 0.24, 0.53 | 0.29, 0.68 | 0.32, 0.72 | 5,197 |
| the bare verbs, in rounds † | 0.18, 0.39 | 0.19, 0.42 | 0.21, 0.46 | 5,929 |

1. **Frames that just miss each other.** Links that send at once keep servers and boxes in system calls. At a million a second a frame's median round trip was 92 µs, and in rounds 48.
   A window shortens that too, but a call's next verbs then wait for it, and little is gained.
2. **The 16 hottest keys.** In rounds at a million a second, their p99 is 2.7 ms for a put, 2.8 for a get and a conditional put, and 3.7 for an increment. For all other keys it is 1.2, 1.7 and 1.1.
   Shorter pauses take 10 to 20% off the p99, here and below. They are not taken yet, for they also decide how a crowd of 300 fares, and that was not run.
   Bolder swaps seemed to gain as much, but a milder form of them gained nothing below.
3. **Not the executor, and not space.** Up to a million a second, one turn in a thousand takes over 0.25 ms, and under one write in 2,000 waits for space.

Rounds have a price: a box that falls silent holds up the others once, for 400 µs. So no link waits for a disk. From 12 boxes on there are none either, for [they made the p99 worse](homes.md) on 24.

## What it has gained

Release builds of adf3334d and of this entry's changes ran in turn, three times. Each cell has the runs in order. **The host took up to 5% of the processors' time until the middle of the second pair,** which spoils a p99. After that it was quiet.
Searches for goodput had probes of 1 s, and 0.7 s for the ceiling. No answer was wrong. Calls failed only in the first run of adf3334d at a million a second.

| thousands a second | before | after |
|---|---|---|
| goodput, 300,000 keys | 135, 327, 702 | 561, 447, 837 |
| goodput, 2 million keys | 269, 193, 459 | 523, 945, 1,088 |
| peak, 300,000 keys | 1,294, 1,551, 2,060 | 1,459, 1,426, 1,832 |
| peak, 2 million keys | 1,630, 1,435, 1,985 | 1,433, 2,140, 2,058 |
| goodput of each commit's `--ceiling`: a primary's verbs, and the pool's in rounds | 2,791, 3,378, 3,966 | 3,210, 4,115, 4,145 |
| its peak | 4,319, 4,790, 5,540 | 4,994, 5,691, 5,930 |

Each change by itself, switched in one binary, with 300,000 keys:

| | the writes' p99 at a million a second, ms | peak | waits for space in 1 s at the peak |
|---|---|---|---|
| before | 235, 6.8, 3.4 | 1,332, 1,619, 2,086 | |
| after, but links send at once | 7.5, 8.1, 2.6 | 1,410, 1,790, 2,250 | 18,254, 18,787, 27,483 |
| **after** | 4.7, 3.8, 2.0 | 1,420, 1,340, 2,031 | 19,794, 21,422, 24,495 |
| with one replica first only from a write's second loss | 5.3, 2.3, 2.3 | 1,387, 2,158, 2,262 | 18,472, 22,791, 21,798 |
| with a quarter of the pauses | 4.5, 1.7, 1.8 | 1,437, 2,090, 2,301 | 19,800, 25,302, 25,813 |
| with a larger stock of space | 13.5, 2.1, 2.2 | 1,472, 2,069, 2,271 | 2, 33, 119 |

In the second run only the last three rows had a quiet host. **The peak has not risen,** and rounds may cost some of it.

One server with 256 calls in flight, on 100,000 uniform keys, with the job's values:

| its µs for a call, with the load's checks | before | after | aim |
|---|---|---|---|
| get | 5.1, 4.3, 4.0 | 4.4, 3.6, 3.2 | 1.5 |
| put | 25.6, 16.1, 16.4 | 14.7, 11.6, 11.5 | 6 |
| put with a time to live | 26.1, 18.2, 13.3 | 18.0, 18.6, 16.6 | 6.5 |

Equal runs of puts on different cores ranged from 12.0 to 16.4 µs, so this is weak evidence. The gain is that of four small changes together: sets of replicas that are walked by their bits,
a cheaper locator, verbs that are appended in one piece, and a segment table that is decoded once. Under callgrind, with no link-time optimisation, a get went from 16,100 instructions to 15,300, in one run each.
To decode a table of clocks once a frame showed no gain: 18.0, 18.6 and 16.6 µs, against 17.5, 15.6 and 17.6. The profile of a put is flat. No function but `memcpy` has a tenth of its instructions.

## The hottest keys

Commits 2433873d and db5c6c9f, on the branch `put-trial`, have switches and `scripts/trial.py`. The switches took turns in one run, in phases of 0.6 s at a million calls a second.
A figure is the median of three such phases, and a cell has three runs. The first run of each series had a noisy host. No answer was wrong, and no call failed.

**A round takes about 76 µs, and 6 more for each call in it.** That is a fit through two points. At a million a second it has 8 calls, so three fifths of it are the kernel's TCP on both sides, which sends hardly a bare acknowledgement.
The median write takes 4.4 rounds, and the p99 18. If a p99 of *n* rounds may take 2 ms, 16 servers can do 2.7 million × (1 − *n*/26) a second: 0.8 million with 18 rounds, and 1.9 with the 7 of uniform keys.
So 0.6 of the ceiling also needs a call of 4.7 µs.

**Plain puts of the 16 hottest keys are 41 to 70% of the slowest hundredth,** their increments 7 to 21%, and their conditional puts 6 to 15%. Of 14,000 races a second that are lost, some are split, and take 4,000 later rounds.
A bucket is closed to everybody meanwhile. The cause is that each server chose its manner by its own losses. A wary writer wins the last position, and a bold one then has a whole round in which to win the other two.

| first series: the writes' p99, ms | |
|---|---|
| as it was | 6.1, 2.3, 2.4 |
| shorter pauses for an author (P) | 5.9, 2.6, 2.3 |
| no pause for a claim (S) | 6.4, 2.4, 2.3 |
| claims two races later (K) | 7.0, 2.3, 2.4 |
| combining eight races later (C) | 7.6, 2.3, 2.4 |
| bold until the third loss | 5.4, 2.5, 2.2 |
| those five together | 5.1, 2.0, 1.9 |
| a condition fails on a mark alone | 5.9, 2.4, 2.3 |
| a call that changes nothing leaves its batch before the first swap | 5.0, 2.4, 2.1 |
| a conditional put passes its server's queue | 5.9, 2.4, 2.3 |
| eight times the least stock of space | 5.4, 2.6, 2.4 |

| second series: p99, ms | writes | reads | later rounds, thousands a second |
|---|---|---|---|
| as it was | 4.8, 2.7, 2.1 | 2.0, 1.3, 0.85 | 4 |
| wary for 1,024 round trips after a loss, and not 32 (W) | 3.2, 2.5, 2.2 | 1.2, 0.95, 0.84 | 1 to 2 |
| **wary if the base has credits, which all see alike** (X) | 3.2, 2.4, 1.8 | 1.2, 0.89, 0.70 | under 1 |
| a put passes its server's queue | 3.8, 3.0, 2.0 | 1.8, 1.6, 0.95 | 4 to 5 |
| a state with neighbours and credits absorbs as soon as others (G) | 4.5, 2.7, 2.2 | 2.3, 1.3, 1.0 | 4 |
| a put is absorbed at any look (D) | 3.9, 3.1, 2.2 | 1.7, 1.4, 0.90 | 4 |
| no record is read for a base that has been built on (I) | 4.1, 3.4, 2.3 | 1.8, 1.7, 0.95 | 4 to 5 |
| all servers send to the boxes in one order | 4.7, 2.7, 2.0 | 2.2, 1.2, 0.80 | 3 to 4 |
| no cache | 4.0, 2.9, 2.4 | 1.9, 1.3, 0.97 | 4 to 5 |
| W, G, D and I | 3.2, 2.0, 1.8 | 1.4, 0.90, 0.75 | 1 |
| X, G, D, I, P, S, K and C | 2.6, 1.8, 1.5 | 1.2, 0.88, 0.76 | under 1 |

**The guess that pauses make the tail was wrong.** Only X gains a tenth by itself in every run. Each other switch shortens one kind of call, and the next kind takes its place in the p99.
In the last row, cold keys are over two fifths of the tail.

X is commit eece0a1f, on the branch `put-wary`. It is taken [with one more rule](taking-turns.md#wary-and-bold-writers), and the others are not. **X by itself is not enough for crowds:** with it, two simulated crowds that update one key each had 4 of about 1,350 calls refused, where none may be.
The cause was not traced. Credits may be too weak a sign there, for writers that take turns leave few.

## Frames that grow

A count of the calls of `memcpy` showed that a put in a closed loop had 8 KB copied by buffers that grew, beside the 4 KB of its three values. Commit 8dc899af, on the branch `put-frames`, gives a new frame twice the room of the last ones.
**It is not taken.** One test of the gateway's memory failed with it, once, at a load average of 157, and it is not known whether the change or the load was to blame.

| 16 servers in a closed loop | before | after |
|---|---|---|
| puts of uniform keys: a server's µs for each | 24.8, 19.9, 17.8 | 21.6, 18.1, 16.1 |
| thousands a second | 638, 799, 892 | 554, 857, 963 |
| `onsale`: µs | 9.8, 8.5, 7.8 | 9.3, 8.9, 7.6 |

## What those two would gain

Release builds of 28e52366 and of eece0a1f, which has X and the larger frames, ran in turn with 300,000 keys. No answer was wrong.

| thousands a second | 28e52366 | eece0a1f |
|---|---|---|
| `onsale`, goodput, with probes of 1 s | 761, 735, 816 | 891, 937, 827 |
| `holds` for 6 s, of 900 offered | 864, 857, 890 | 882, 870; a third was not run |
| its calls that failed or that the load dropped, thousands | 155, 187, 8 | 36, 86 |

## Not taken

- **`#[inline]` on the asynchronous functions of a get and a put.** Without link-time optimisation, a get copies its futures six times, 6.7 KB in all. In a release build the peak was no higher:
  1,614, 1,828 and 2,006 thousand against 1,934, 1,977 and 2,136, in runs of different lengths.
- **A server's heap in huge pages:** 1,725, 1,822 and 2,291 thousand against 1,770, 1,749 and 2,096.
- **Link-time optimisation of everything, in one unit.** The build had not ended after 280 s.
- **Preparing a state's replicas one after another,** to save joining three large futures. A put took 15.8, 13.5 and 13.4 µs, which is no less, and a long header took a round trip more.
- **Gets only in steps.** That costs a sixth to a quarter of the peak. So the rules of a get are written once, in `get.rs`, and the quick get only sends their verbs.
- **Dropping shared reads.** They gain nothing on `onsale`. They are for the gets of one hot key, which was not run.
- **A refill that reads 64 words of the segment table, and not 256.** With it, one seed of a simulated crowd had 15% of its increments refused, against a limit of 10%.
  That test also fails by chance after other changes of timing. The gain was not measured.
- **A larger stock of space.** In a closed loop up to a tenth of the writes wait for a refill. The cause: the target grows only if a whole stock runs out soon, and one segment is four times the least target.
  Scaling the time that a stock has lasted by the share of it that was the target ends those waits. It moved neither the p99 nor the peak.
