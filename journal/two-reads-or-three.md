# Two reads or three

*Superseded: a get hears all three replicas, because [a slot can go back](bugs/slot-that-goes-back.md).*

**Problem.** A get needs two replicas. Asking only two waits for the slower of them; asking all three takes the first
two answers, at the price of a verb and sometimes an exchange.

Three runs each, alternating, at 6054469, where `PPOOL_TRIAL=read-three` is the loser (removed in 05614ea):

| `onsale` | two, and the third on suspicion | always three |
|---|---|---|
| peak, million ops/s | 2.76, 3.15, 3.03 | 2.51, 2.87, 2.85 |
| read p99 at 1 million ops/s, µs | 700, 553, 582 | 606, 553, 631 |
| read p99.9, µs | 1,458, 717, 823 | 893, 758, 1,884 |

**Chosen: two.** We expected three to shorten the tail. It does not, because the tail is the server's own event loop, and
the record is read from one box either way. It also hears the arbiter, whose state may be uncommitted. With 400 servers
it would add an exchange to every get.

**Hedging** is by link, not by call: a timer for each call costs more than the call. A box is suspect once a frame has
waited 6 ms, or four times the median box's round trip, and every waiting call then moves on together. So a frozen box
shows in one second's p99, where always-three would have hidden it from gets, though not from puts.

**What failed.** On separate machines, healthy boxes differ threefold and were suspected all the time. We gave each box an
allowance for its own pace (6054469). That halved the needless view changes, and let a box with 50 ms of delay into the
p99: 45 ms became 126. It is taken out again, because a wrong suspicion costs less than a slow box.
