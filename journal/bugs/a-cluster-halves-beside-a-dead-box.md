# A cluster's rate halved beside a dead box, and one gateway refused calls

**Found by** [400 servers on separate machines](../four-hundred-servers.md), and traced to one gateway by an independent test of overload.

**How it showed.** One box was paused or lost at the peak. Over 99% of the waiting calls then stood at the gateway whose keys it held, and the pool's rate halved.

**Cause.** Calls on two boxes took three to five times the round trips of calls on three. Each bucket's first get secured its state, and a hot bucket's writes waited for each other's securing.
A connection also ran one turn at a time, each as long as its slowest write. Clients with a fixed number of calls in flight collect them wherever they are slowest.

**Fix.** Attestations, checks that overlap, and a turn that passes on after the copy. [The entry on these](../calls-beside-a-dead-box.md) has the figures, and what is left: with 12 boxes, cluster clients still lose a third of their rate.

**Cost.** A box takes eight bytes of memory for each bucket, and a healthy write one more small verb.

**Test.** Those of `pair_costs.rs`. Six count round trips, and each fails without its change. Two catch the planted bugs.
