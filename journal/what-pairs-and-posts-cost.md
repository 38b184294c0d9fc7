# What pairs and posts cost a healthy pool

**Problem.** With flat pairs, posts and the judging of slow boxes, `onsale` lost 12 to 15% with no fault. Commits 0cc2d8bf and 7846d57e ran in turn on 32 cores, with 16 servers and 300,000 keys.

| thousands a second | 0cc2d8bf | 7846d57e |
|---|---|---|
| goodput | 946, 921, 738 | 866, 1,059, 1,062 |
| closed loop | 1,971, 1,654, 1,798 | 2,006, 2,119, 2,180 |
| `onsale-holds`, offered 800 | 793, 653, 704 | 800, 800, 798 |
| a box killed at 600: errors | 0, 0, 0 | 28, 282, 125 |
| the same: the worst second's p99, ms | 37, 66, 159 | |
| a box 3 ms late: the same | 39, 37, 53 | 34, 38, 35 |

**No single cause was found.** The loss stays, for a dead box no longer costs calls.

## What was ruled out

Commit 9349d364 has switches. It ran closed loops of 1 s, in turn with 7846d57e. The host stole up to 1%.

| thousands a second | 9349d364 | 7846d57e |
|---|---|---|
| `onsale` | 1,732, 1,789, 1,776 | 2,156, 1,995, 2,243 |
| nothing is posted | 1,870, 1,941, 1,728 | |
| no box is judged slow | 1,681, 1,882, 1,881 | |
| no increments | 1,846, 1,850, 1,896 | 2,156, 2,294, 2,353 |
| only gets and plain puts | 1,861, 1,812, 1,908 | 2,310, 2,270, 2,543 |
| only gets | 4,790, 4,824, 4,453 | 4,893, 5,213, 5,213 |

So it is neither the posts nor the judging, which were our two guesses. A get costs 7% more, and a plain put about 40%. The shares of lost races and absorbed puts are the same, and so are the bytes of a call and the heap's huge pages.

The two profiles have the same shape. Beside work of a fixed cost, such as signing, the later one has one or two points more in each of six places: the get's future, the wait for an answer, the reading of slots that may be absent,
the layers around a write, copies of futures, and waking the witness. That host stole 7 to 18%, so the last of these may be its doing.

## What was changed

None of these was timed by itself, and each is a point or two of the profile at most.

- A write's task held its future twice, and handed its outcome over through atomics. That fix is in 9349d364 already, and showed no gain.
- A record's locator takes six masks in place of a loop over 64 bits.
- A flat call is built in place, and its summaries are read inline.
- A tick makes no empty tree for each box's reserves. With 25 servers on one thread and 24 boxes, ticks were a fifth of the profile.

With them, three runs on quiet hosts had a goodput of 1,119 to 1,241 and a closed loop of 1,729 to 2,417. They did not run in turn with 7846d57e.

One code unit for each of the seven hottest crates did not finish building in seven minutes. Valgrind cannot run the program: it fails where the clock's code is looked up.
