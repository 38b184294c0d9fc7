# Frames in rounds

**Problem.** The library's goodput on `onsale` was a third of its peak, and the writes' p99 set it. Each link sent as soon as it had a verb.
That kept servers and boxes in system calls, and a call's next verbs usually just missed a frame.

**Choice.** A server of a pool with fewer than 12 boxes [sends in rounds](../crates/fabric/src/rounds.rs), as only gateways did: one frame to each box, and the next when all have answered.

## What it gains

Release builds of d98071af and of this change ran in turn on a 32-core EPYC guest: 16 servers, 3 boxes of 4 threads, 300,000 keys, and 2 s at each rate. The host took at most 0.3%. No answer was wrong.

| three runs each | at once | in rounds |
|---|---|---|
| the writes' p99 at 500,000 calls a second, ms | 1.88, 1.67, 1.89 | 1.37, 1.26, 1.27 |
| at 800,000 | 3.06, 2.95, 5.57 | 2.11, 1.82, 1.97 |
| at 1,100,000 | 6.98, 6.62, 7.14 | 5.77, 4.19, 4.42 |
| the reads' p99 at 800,000 | 1.92, 1.89, 3.00 | 1.32, 1.18, 1.20 |
| a closed loop, thousands a second | 1,269, 1,504, 1,603 | 1,377, 1,599, 1,525 |

So 2 ms now hold up to about 800,000 calls a second, and held up to about 550,000. The peak has not moved.
The same commit appends a verb in one piece, and decodes the segment table once. Neither was timed by itself.

## Other ways

These are single runs on the line that ended in d7466306, which had another agreement. Its `journal/flat-paths.md` has more.

| the writes' p99, ms | 400,000 a second | 700,000 | 1,000,000 |
|---|---|---|---|
| each link sends at once | 1.27 | 2.16 | 3.46 |
| a window of one frame | 1.21 | 1.97 | 3.33 |
| of two | 1.44 | 2.47 | 3.42 |
| **rounds** | 0.91 | 1.43 | 2.21 |

A window fills frames too, but a call's next verbs then wait for it.

## The price

A box that falls silent holds up the others once, for 400 µs. So no link waits for a disk.

Under a light load a box that is always late has nothing in flight when a round begins, and would hold up every round that it is in. So a round waits only for a box whose last answer took under 400 µs.
Boxes that are all further away than that get their frames at once.

## Large pools

One round for all of 24 boxes [made the p99 worse](homes.md), so from 12 boxes on there were none. Now [each group of boxes that hold the same keys](../crates/replica/src/node/pace.rs) has its own.
Through a gateway, that [takes 5 to 17% off a write's median](what-bounds-a-gateway.md#what-was-tried), with 7 to 23% fewer frames. Sixteen servers of the library on 24 boxes did 375 thousand calls a second with it, and 367 without, in one run each.

## Threads that are not pinned

A thread that is not pinned polls while its inputs follow each other closely. It judged that by a gap of 150 or 300 µs, but once it has slept, waking makes the gap longer than that, so it never began.
The gaps are now 450 µs for a box and 600 for a gateway, and a gateway does not poll while more threads want to run than the machine has cores. That is taken from d7466306, and was not timed again.
