# What bounds a gateway

## The problem

With 400 clients and 24 boxes, the p99 passed 2 ms at a quarter of the closed loop's rate, and 32 calls in flight were hardly faster than two.

All figures are of `onsale-wide` with 200,000 keys, on 32-core EPYC guests. The load had 16 cores, and meta and the mender one. No answer was wrong.
The waits inside the gateway are from a build of d2719d99 with timers in it, which is in 41603621.

## Why the p99 passes 2 ms so early

**Frames fill the cores at any load.** One costs its home about 12 µs in the kernel, and its box 20. A get takes three and a write eight, so 100,000 calls a second would take twelve cores if none shared a frame.
The homes and the boxes have nine. So they are full already, frames begin to be shared, and a trip lasts as long as a core takes to serve all its links.

| thousands a second, two gateways of five threads | 100 | 200 |
|---|---|---|
| frames a second, thousands | 177 | 147 |
| busy cores of the boxes' five | 3.7 | 3.5 |
| the busiest thread of a gateway | 0.96 | 0.99 |
| a frame is away, median, µs | 80 | 104 |
| a quick write at its home | 728 | 968 |
| a write at its client | 934 | 1,417 |

A write waits for about four and a half trips, each with its wait for the link. A fifth of the writes are a `GET` and then a `SET IFEQ`, and at 200 one call in seven finds its connection busy.
So the writes' p99 is 2.3 to 3 times their median, and that would have to be under 750 µs. At 100 it is about 700 if the boxes have six cores, and 800 to 1,400 with four.
The rest of the margin goes to the host: a write needs six threads on six cores, and Valkey's two.

## Why 32 in flight are no faster

The two loads meet different limits, and each limit has half of the threads.

- **With two in flight, the threads that serve connections are full.** A call costs them 14 to 20 µs, about what it costs the load. The closed loop did 191 to 208 with four of them, 297 to 397 with six, and 397 to 463 with seven.
- **With 32, they idle and a home is full.** A call costs it 8 to 9 µs, which is the library's own cost. One get in seven then meets a write, and looks again.

No function has 5% of either profile.

## What was tried

Two runs of the same build differed by a quarter, which is more than any of these changes. So the first two were switched on and off twice a second within one run. Each cell is the median of six to eight such spells.

| a write inside the gateway, median and p99, µs | without | with |
|---|---|---|
| **[rounds for each group of three boxes](frames-in-rounds.md#large-pools),** at 100 | 732, 1,528 | 696, 1,552 |
| the same at 150, one gateway and four cores of boxes | 1,028, 1,796 | 900, 1,800 |
| the same at 200 | 1,064, 1,916 | 880, 1,624 |
| known heads that last for their whole era, in 32,768 places, at 150 | 792, 1,648 | 768, 1,668 |

The rounds are kept. They also gave 3% more writes in the closed loop, and 7% with 32 in flight. An era lasts under 100 ms there, so long-lived heads help only the keys that have them anyway.

The others ran one to three times, and not in pairs.

| | verdict |
|---|---|
| Five cores for the boxes, in place of four | A write's median at 150 was 934 to 1,188 µs, against 1,229 to 1,434. The benchmarks now use five. Two gateways could not use an eleventh core anyway. |
| Six, and one gateway of nine threads | 815 to 999 µs. But its connections' threads are full sooner. |
| Four homes of eleven threads in place of five, so that no group has two homes | A median that is mostly 5 to 11% lower, about the same p99, and up to 24% less with 32 in flight. The default stays. |
| Eight homes, each with one group | Worse, for it takes the cores from the boxes or the connections: 934 to 1,376 µs at 100. |
| Two frames in flight on a link; one round for all boxes; a round that waits 2 ms | No gain that could be told from noise. |
| Boxes that sleep | Worse: a p99 of 3.2 ms at 100, and 18 at 200. |
| No mender; *unsafe:* no look at whether a write's client has closed | No gain that could be told from noise. |
| Batches of writes for 50 pipelines of 16 `SET`s, with 16 cores | 61, 63 and 90 thousand a second, against 61, 71 and 76. |
| Batches of 4,096 for one long pipeline | The same for `SET`, and `INCR` took 9 s in place of 1.1. |

**Wrong guesses.** The first run with rounds for each group seemed to cut the p99 at 200 by half. The run before it had only met a busier host, and a later one made rounds seem a loss.
We also expected the scrub, hot keys or the gate to make the tail. Uniform keys had about the same p99.

## What is left

Only fewer trips for a write, or fewer frames for a get, would move the goodput far, and both change the agreement. [Copies that are made at once](calls-without-a-step.md#what-is-left) would save one trip of four and a half.
Boxes with cores of their own, as a real pool has them, would shorten every trip. That was not measured.

One connection's 100,000 `SET`s run in batches, whose phases do not overlap. On a Xeon guest the connection's thread takes about 3 µs a command, and then the homes 28, which they share.
