# Behind a queue, meta revoked every healthy lease

**Found by** the simulator's first sale on links of a bounded rate (`cargo xtask sim stampede`).

**How it showed.** With no fault, an overloaded pool suspected its boxes, changed hundreds of views, and left writes unknown. Gets of cold keys failed too.

**Cause.** A step may last 32 round trips, and meta gave every step one second. From a round trip of about 30 ms on, a healthy server could miss that. An era holds all of a server's leases, so it then lost them on all boxes.
Each write in flight was in doubt, each doubt took more steps, and the queue grew.

**The wrong guess** was that the queue itself made a box suspect. Three rules against that were tried, and none is kept. The runs are single ones of the simulator: 64 servers with 128 calls in flight, 12 boxes, 20 ms and links of 5 MB/s, for 4 s.
The first pair had a draft of the cures for gets and posts, and the rest a later one.

| | failed calls | suspicions | view changes | leases lost | calls a second |
|---|---|---|---|---|---|
| as it was | 2,808 | 110 | 703 | 731 | 17,584 |
| a box may take three of its own round trips | 2,658 | 66 | 677 | 730 | 17,616 |
| as it was | 2,490 | 110 | 494 | 621 | 20,096 |
| **grace waits for 64 round trips, and 4 s at most** | 669 | 0 | 0 | 0 | 25,374 |
| that, and slow partners excuse a box for a second | 669 | 0 | 0 | 0 | 25,374 |
| that, and a step may last 200 round trips | 650 | 0 | 0 | 0 | 25,468 |

To judge a box by its partners' present silence, and not by their past round trips, changed nothing in one such pool. In another, with links of 1.2 MB/s, it spared a fifth of the failed calls and none of the suspicions.

**Fix.** Grace measures its own round trips. From 16 ms on, where steps begin to stretch, its patience grows with them, up to four times. Patience decides no answer, only who must claim a lease again.
An export's cut and a claim on a full table keep the fixed second, for their callers cannot wait.

Each look of a grace also read the whole table of leases, 40 KB, up to 40 times a second. After the first it now reads only the slots that are late.

**What it costs.** On a slow or crowded box, a dead server holds up collection and the mender's fences for up to 4 s instead of one.

**What is left.** With links of 1.2 MB/s and 2,048 calls in flight, round trips pass a quarter of a second. Boxes are then still suspected, and gets fail at their deadlines. An export at such a peak still revokes healthy leases.

**Test.** `a_queue_costs_no_server_its_lease`.
