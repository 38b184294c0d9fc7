# An overloaded gateway answered nobody in time

**Found by** an independent test of spikes. With 1,000 clients that send pipelines of 32 and reconnect after 250 ms, one thread fell from 73,000 answers a second to none.

**Cause.** The gateway admitted everything, and served all equally.

**Fix.** `gateway/src/limits/gate.rs`. An earlier trial had shown that prompt refusals alone use the thread up, and that 64 places, newest first, keep most of the rate. Two things differ from that trial, both by reasoning:

- A fixed number would let 64 calls that wait for a dead box shut all others out. So the number follows how late the thread's own timer, and a letter to a home, come round.
- Newest first starves patient clients, who were all served before. So it holds only for 16 places after each client that gives up.

**A first version** gave each refusal a turn of its own, also to clients that had closed. In one run of a debug build it kept 37,000 of 74,000 a second with 1,000 clients, and none with 3,000. Refusals now share a turn, and a client that has closed gets one.

**Tests.** `sim/src/gateway/overload.rs`.

**Not covered.** Boxes that are the bottleneck, one hot home among many, and a few connections that are never idle.

**A bug of the fix.** On a busy thread, 4,000 calls that waited for dead boxes held all places, and an independent test saw healthy gets go from 11 ms to 0.9 s. A turn now loses its place after twelve reviews (`turns_that_only_wait…`).
That still left them at 189 ms, for each of the 4,000 held a place that long. A call whose boxes are known to be out now needs none (`healthy_gets_do_not_queue_behind…`).
A first version asked only whether they are out at that moment. In the simulator an overloaded thread briefly found all out, and let its whole crowd in. So the outage must have lasted two ticks, and spare some keys.

**Another.** The wait for a place came before a call's deadline began. It now counts against it (`the_wait_for_a_place_counts…`), so such a call may have only half of the timeout left.

**Cost.** [The figures](../earlier-benchmarks.md#overload).

## Clients that reconnect

With 3,000 clients the gate kept a fifth of the rate. They make 12,000 connections a second, and the thread took, read, refused and closed each.

**Fix.** `gateway/src/limits/door.rs`. While the lines are long, a new connection stays on the lobby's thread, and most give up there.

| thousands answered in time, a second | before: 0b51f7fa | after: e9934258 |
|---|---|---|
| 50 clients | 78, 75, 71 | 79, 77, 73 |
| 1,000 | 60, 57, 53 | 72, 67, 53 |
| 3,000 | 15, 11, 16 | 51, 51, 55 |
| 5,000 patient | 59, 52, 51 | 50, 56, 32 |

These are dev builds of `examples/overload.rs` and of one thread, run in turn on an idle 32-core EPYC guest. The one low run of patient clients was not traced.

**Test.** `a_shut_door_keeps_out_those_who_leave…` covers the door alone. Only the benchmark shows its effect.

**Cost.** Under overload, a new connection waits for up to half a second, also for a `PING`.
