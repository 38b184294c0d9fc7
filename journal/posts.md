# Posts: one server makes a contended bucket's writes

**Problem.** Racing servers get one write through in about five round trips. Absorbing served only puts, and combining only increments, in a few lanes and with a permit for each swap.
Deletes had only claims, of which a box has 32, and a put that has just come never looks for one. On separate machines calls failed with no fault.

`ppool-sim rush` shows it: 400 servers, 24 boxes, and a sale's writes on its 1,024 hottest keys. Times are in round trips, and each row is one seed.

    ppool-sim rush --round-trips 150
    ppool-sim rush --round-trip-us 20000 --rate 1170000 --round-trips 100

## What was tried

Each row adds to the one before. The first ran for 250 round trips.

| | 2 ms: median, p99, worst | the deletes' p99 | 20 ms |
|---|---|---|---|
| Increments, deletes and deadlines are posted, and whoever wins a race carries the posts. | 7.1, 63, 249 | 159 | p99 65, 417 refused |
| Puts are posted too. A sign says who serves, and that server goes on. | 6.7, 61, 227 | 157 | |
| A loser leaves a wish, and any winner opens the log. | 7.3, 24, 53 | 34 | |
| The wish comes after one loss, and not two. | 7.3, 22, 41 | 30 | |
| The same, but puts are never posted, and the wish comes after two. | 7.1, 33, 82 | 33 | |
| The odds of a put follow the crowd. Racers look at the sign again before they swap. | 7.3, 20.5, 37 | 29 | p99 61, 43 failed. With the wish after two: 38, none failed |

Then a call that had just come was made to heed the sign at its first look. On the hottest key alone, at 20 ms, the median went from 12.9 to 9.5 and the worst from 56 to 42.
BENCHMARKS.md has today's figures.

**Wrong guesses.**

- *Puts need no posts, for absorbing is cheaper.* It is, but racing puts keep robbing the server that serves the rest. So a few are posted, about eight a state, and absorb the others.
- *A loser can open the log itself, once it wins.* On the hottest key it did not win for 150 round trips. A put that comes just as the bucket is at rest needs no record, and always wins.
- *A poster that hears nothing should race until it wins.* A hundred then claimed the bucket from each other. Now it tries once, and only insists when it has seen no sign for 20 round trips.
- *Posts cost nothing among few servers.* See below.

Lingering for two or five looks in place of three, and a shorter wait for a sign that has gone down, changed the p99 by under two round trips.

## What they cost among 16 servers

32 cores, 300,000 keys, three runs in turn, thousands a second. `onsale-holds` was offered a million calls a second, which is more than any of these carries.

| | `onsale`, closed loop | `onsale-holds` |
|---|---|---|
| combining (f1ee67de) | 2,092, 1,965, 2,073 | 940, 962, 1,031 |
| posts, for which any write may wish (83751174) | 1,934, 1,708, 1,821 | 789, 761, 784 |
| puts never wish | 1,925, 1,939, 1,723 | 813, 855, 698 |
| puts are never posted | 1,949, 1,966, 1,916 | 979, 855, 900 |

The likely cause, which was not profiled: a bucket that is served is always being written, so its gets miss their caches and look again.
So puts and deletes wish only in a pool of over 48 leases, or when they starve. That number lies between the two that were measured, and is a guess. And a busy server reads the sign with only one first look in eight.

That did not win the loss back. With everything else of that day merged, 0cc2d8bf made 1,971, 1,654 and 1,798 in the closed loop, in turn with 2,006, 2,119 and 2,180 at 7846d57e.
Only one call in two hundred is then posted, and [the cause lies elsewhere](what-pairs-and-posts-cost.md).

## How a post is applied once

| option | why not |
|---|---|
| A claim and a permit on two boxes, as in combining | Two CASes for each post and each attempt. A poster waited for a stopped combiner, and then needed an inquest. |
| Receipts stay for five seconds | A warm bucket would carry hundreds in each record, and its gets read them. |
| A cleared byte on the board acknowledges | A box that restarts clears them all. A post that was applied would pass for void. |
| Receipts go once their copy is in the poster's lane | The same, for a box that goes back with its memory. |
| **A window of eight states, and thanks that name the pen** | Chosen. |

A state without a log says "unknown" of every post. So a salvage, a split's child and a fold need no rule of their own.
`crates/model/src/post.rs` runs the rules on one pen. Without thanks, the window, the wait for its end or the opening seq, it fails.

The log lies in the header, and takes at most half of a segment: 1,023 receipts. A blob would spare the gets, but an entry has no role left for it.

## What stays

- **Racing, among servers whose clocks differ by over a second or two.** They take each other's signs for stale.
- **Absorbing,** for the reason above. Of 8,768 puts on the hottest key at 20 ms, 663 letters were sent.
- **Claims,** for closures, scripts and transactions. Turns by posts were not built.
- **Three round trips for a state.** Copies go in order, so nobody proposes one state ahead.
- **A gateway's puts and deletes race.** A post could be applied after its client had given up and written a newer value.
