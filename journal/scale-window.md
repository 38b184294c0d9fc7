# Batching when boxes multiply

**Problem.** A frame carries the verbs that a server has for one box at one moment. With 24 boxes instead of 3 it has an
eighth as many, and once replies come back one by one, calls go out one by one. From 12 boxes to 24, with twice the
servers, throughput *fell*, and the bare verbs did the same. The network had run out of packets, and nothing told the
servers: up to 256 frames could be unanswered on a link.

**Tried.** Let the replies set the pace. With a window of N, verbs gather in the open frame while N are unanswered. A
box on a disk already asked for this. An idle link still sends at once, and the busier the network, the fuller the frames.

Thousands of operations a second (exchanges an operation), on separate machines as in [earlier-scale.md](earlier-scale.md), uniform
keys, one run each:

| boxes | servers x depth | window 256 | 4 | 2 | 1 |
|---|---|---|---|---|---|
| 3 | 12 x 512 | 464 (0.09) | 438 (0.06) | 406 (0.04) | 400 (0.02) |
| 6 | 24 x 512 | 721 (0.38) | 844 (0.17) | 859 (0.11) | 848 (0.06) |
| 12 | 48 x 512 | 926 (0.76) | 1,333 (0.33) | 1,707 (0.18) | 1,670 (0.11) |
| 24 | 96 x 512 | 740 (2.15) | 1,705 (0.61) | 2,014 (0.36) | 2,234 (0.21) |
| 24 | 96 x 2,048 | 1,912 (0.77) | 3,815 (0.19) | 4,242 (0.12) | 4,716 (0.07) |
| 24 | 400 x 32 | 260 (3.87) | | 355 (2.99) | 414 (2.30) |
| 24 | 400 x 2 | 83 (4.08) | | 86 (4.15) | 87 (4.13) |

The first column is from a slightly older build, and at 24 boxes and depth 512 or more it lacks 10 of the 96 servers,
which started late. The read p99 at 96 x 512 went from 236 ms to 52 ms.

**Decided.** At first this was a flag on the box, with 256 as its default, so an operator who had not read this page
lost two thirds. Now a server takes the window from the map, as the table suggests: none below 6 boxes, 2 below 12, and
then 1 (`client/src/node.rs`). A frame that is full is never held back, since it has nothing more to gather.

A smooth rule, 24 frames shared among the boxes, was tried first. On loopback with three boxes, 18 runs each, the median
was 695,000 a second with its window of 8, 710,000 with 1 and 771,000 with 256, all within a spread of 510,000 to
1,050,000. That is no clear loss, but leaving small pools alone costs nothing. A window that follows the round trip was not
built: on loopback, too, a busy round trip is many times an idle one, so it cannot tell the two cases apart. Checked
again on 24 boxes at 96 x 512: 3.56 million with a window of 1, and 2.93 with 2.

**Not solved.** A server with two calls in flight has nothing to gather. Only fewer and busier servers (gateways between
the applications and the boxes) or cheaper exchanges (RDMA) help there.

**Also learned: every period must follow the round trip.** A refill of a server's space was sized to last 20 ms. Under
load one refill took longer than that, so writers starved and were told that a pool with 90% free was full. A refill
now lasts at least 16 round trips: on three boxes, 264,000 a second became 368,000, and the write p99 fell from 365 to 55 ms.

## A gateway that keeps few boxes busy

A cluster's gateway has the keys of about three boxes. Once [its turns overlapped](turns-that-overlap.md), a window of one frame made each of its steps take two round trips.
The two networks disagree on the cure. The first column has 12 gateways on one busy machine, with round trips of 20 ms, where a packet costs little. The others have [24 on separate machines](the-sale-at-full-size.md), whose tunnels pay for each packet. All are single runs.

| thousands a second (failed calls; frames a call) | one machine | 64 in flight | 256 |
|---|---|---|---|
| a window of one frame | 24.6 | 187 (14,098; 0.38) | 306 (36,903; 0.17) |
| no window | 35.9 | 151 (19,242; 1.97) | 296 (82,290; 1.32) |
| at each tick, a frame with 512 bytes of verbs passes the window (commit f0d14893) | 30.4 | | |
| one with 128 bytes | 32.3 | | |
| *on a quieter set of machines:* a window of one frame | | 214 (258; 0.17) | 435 (161; 0.07) |
| a frame every 2 ms, whatever is in flight | 40.5 | 201 (719; 0.43) | 404 (2,886; 0.22) |

The 40.5 had later changes to the gateway too, with which no window gave 47 on a quiet machine, and the pace 46.

**Chosen: the pace for distant boxes, and the window for near ones.** The window won all four comparisons on separate machines, whose idle round trip is 2 ms. So a server paces only if no box has answered within 8 ms for a second, and if its bytes go to five boxes or fewer.
The test of distance came last, and has not run on separate machines.
The library's servers keep their window. In the simulated sale on full links, a window of three cost them 5% of their calls and 9% more bytes, since fewer gets share a read.

A wrong guess: that the window was what held gateways back before their turns overlapped. Without it they then did 17.7 thousand, and with it 18.6.

## When a box is suspect

Servers suspect a box that is silent for four slow round trips of the median box. On 24 machines that flapped, and 5% of
writes changed their bucket's view. Allowing each box its own pace (eca12d8) halved this, but let a box with 50 ms of added
delay into the p99, and was reverted. Three more rules were built (1596db5) and run on one pool, once each, at depth 512:

| rule | million ops/s | writes that changed view | read / write p99, ms | the same with the delayed box |
|---|---|---|---|---|
| as it is (kept) | 3.56 | 0.06% | 24 / 43 | 23 / 43 |
| a suspect must stay prompt for 8 limits | 3.47 | 0.8% | 24 / 43 | 24 / 44 |
| that, with silence of 8 round trips, or four replies in a row of over 2 | 3.51 | 0.5% | 24 / 43 | 24 / 43 |
| silence of 4 or those four replies, and 2 limits of probation | 3.39 | 0.04% | 23 / 43 | 23 / 43 |

The guess was that suspicion ended too readily. But a view changes for every write while its arbiter is suspect, so
probation only adds to them. The flapping had already gone. The likely cause is that links had stopped using BBR, whose
pacing had made healthy pairs of machines differ; that was not tested by itself.

It came back on machines whose hosts stole half of some boxes' time. Those took 30 to 45 ms for a round trip where most took 9, and 400 servers suspected a box 1,900 times a second with no fault.
So where round trips take 1.5 ms or more, a box is now judged by its own pace after all, but by no more than four times the median's. One that is 16 times as slow as most is still done without, and nothing changes on a quick network.
In one run each on separate machines, with 64 and 256 in flight, the library did 520 and 1,657 thousand calls a second with that rule, and 1 and 296 failed. Without it, it did 457 and 1,110, and 0 and 24,614 failed, but one box was more starved then.
Slow partners now excuse a box for 500 ms, and not 250. In a simulated sale of 400 servers that took the suspicions from 1,700 to 717, and spared no failed call.
