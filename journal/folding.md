# Transactions on a hot key

**The problem.** Every purchase changes one stock key, and held it for a whole transaction. That gave about 1,100 purchases a second, and 41 across zones. With more on offer the rate collapsed, because
those who had waited for long left the line and fought. [ARCHITECTURE.md](../docs/design/transactions.md) says what was built.

## Choices

These were decided by argument.

**A fold is an ordinary transaction.** Only its change is new: it runs the members in turn. So the rules, their model, exports and salvage needed nothing for it.

**Lines for all keys, not a queue for one.** A member with two hot keys could be passed between two queues for ever. In lines that it joins all at once it keeps its place.

**A member's refused or silent key aborts the attempt.** Going on without that member would be cheaper. But a late intent would be applied, and a salvage takes a named tag without an intent for an abort.
The price: an aborted attempt changes its buckets, so another member's `WATCH` of an absent key then answers nil.

**Versions.** A library's change can read them, so each member's write needs one. They come from the step after the read, which has 255. The last write of a key gets another when it is applied, so a
library's member that would leave such a key as it is waits for the next turn. One that writes nothing runs on the keys as they were read instead, before all the others. A gateway tells no versions, and needs no such wait.

**Not built:** a commit that needs no intent on the hot key, and lets the next turn begin early. It changes the proof, exports and salvage. Nor do other threads share the writes of the cold keys.

## Figures

These are from d7466306, whose writes took two round trips and not four. The last two sections are of today's code.

**Folding, by itself.** Purchases a second as a script through one gateway, with totals checked. Pool and load shared three cores of a machine whose load was 50 to 90 on 32 cores, which made
0f18815 over ten times slower than usual. **So the aims of 11,000 and 5,000 a second were not tested.** Runs are in turn, and there was no time for three of each.

| | 0f18815 | folded |
|---|---|---|
| 16 clients | 98, 48, 71 | 635, 282, 282 |
| 256 clients | 50 and 23, with 373 and 442 errors | 1,190, with none |
| 1,024 clients | 39, with 1,882 errors | 916, with 1 |
| 1 ms between zones, 1,024 clients | 4 and 6, with 2,000 errors | 94 and 83, with 10,455 and 5,710 errors |

The rest is from the simulator. A transaction of one member takes 8 or 9 round trips, and one of twenty 8 to 12.

**Few receipts,** which were left out later, for the reason at the end of this paragraph. A purchase's two cold keys take four writes in place of six. 200 purchases that arrive together make 1,541 calls, of which 600 are their first looks. This was not timed.
A salvage can tear a large transaction if it loses the anchor's bucket and all buckets with receipts, but not the others on their boxes.

**Smaller turns on a busy server.** With changes of 1 ms and a timeout of 250 ms, 120 were done in 2 s, and 1,178 once long turns halve the next.

**Several servers on four accounts.** Twelve servers with two callers each, one box out, a timeout of 3 s, and 12 s for each of three seeds. This was before a pair's writes became cheaper.

| by itself | calls | refused |
|---|---|---|
| as it was | 234, 199, 230 | 27, 33, 30 |
| the young stand back (kept) | 256, 244, 239 | 4, 23, 10 |
| intents one at a time | 296, 260, 225 | 20, 28, 30 |
| running again before the intent, to save a write (one seed) | 261 | 15 |
| no pause for the old (one seed) | 275 | 26 |
| a break after every turn (one seed) | 252 | 32 |

With three or four times the patience, and other options on, aborts fell from about 77 to 34. So patience follows how long commits take. That form was not measured by itself.

## What went wrong

- The first folds made three servers on four accounts worse: calls were refused with no fault. A fold now takes the lines of its other keys along, and one of few tags keeps their order and waits longer for
  rivals. Time in line counts towards giving up on gaps. These were tested together, and not each by itself.
- Refusing on arrival only beyond seven eighths of the timeout left 80 calls to be refused late, and three quarters left 8. Eleven sixteenths leave none, but turn some away that would have been in time.
- The expected wait left out the breaks between turns, and at ten times the peak 257 calls were refused late.
- The random search folded 6 updates in 300 seeds, for its servers have at most three callers. A storm of its own folds 3,419 in 300.

## Folds on writes of four round trips

A transaction of one member takes 16 round trips in the simulator, and one of twenty 22. The microsecond that a member is told follows that of the member before it.

**An overloaded line keeps short.** To refuse only those who could not be served in time kept everybody waiting for 1.34 s of a timeout of 2 s, where the line before folds had kept under 0.7 s.
So a line that has lately refused somebody takes only those who would wait for a sixth of their time, or for one and a half turns.
The expected wait first counted the running turn in full. With long turns a line then refused everybody, ended, and forgot how many members fit in a turn: a busy server did 471 changes where 2,000 would fit. It now does 630 or more.
With a quarter of their time it passed 800 on the one seed tried, but the longest wait under overload was then 0.71 s.

## Turns among servers

**Problem.** In a fault run's calm spell, on a machine that was short of cores, a gateway refused a transfer after its 2 s, and the two gets behind it as overdue. Fourteen servers raced for groups of four accounts.
The simulator shows why. The server that has just won is the first to begin again, so the median call was quick and the slowest took 17 times as long. Folds do not change that, for each server has only one or two calls.

**Choice.** A transaction that has had to wait claims its buckets with its age, as plain writes do, but in a second word: the rival that it waits for must be able to commit. Younger transactions write no intent meanwhile.

Transfers and snapshots on four accounts, with round trips of about 3 ms, for 20 s. Eight servers have one caller each (three seeds), or three servers eight (two seeds, or three in the rows marked *).

| | calls | median, ms | longest, ms | calls | median, ms | longest, ms |
|---|---|---|---|---|---|---|
| | 8 servers | | | 3 servers | | |
| folds alone * | 1,985, and 3 refused | 95 | about 2,000 | 4,049 | 332 | over 1,500 |
| a line gives way to an older rival, and the young pause for the old | 1,961 | 85 | 1,470 | 3,360 | 281 | 1,200 |
| both of those, and claims | 2,014 | 311 | 671 | 3,253 | 366 | 707 |
| **claims alone** | 2,250 | 281 | 660 | 3,240 | 347 | 796 |
| claims alone, and pauses that do not grow | 2,279 | 275 | 583 | 3,262 | 347 | 768 |
| the same, but a claim leaves nothing behind | 2,263 | 258 | 643 | 3,155 | 352 | 927 |
| the same, but it leaves three quarters of its age, and not half (**kept**) | 2,204 | 292 | 582 | 3,346 | 347 | 653 |
| the same with half, but whoever has stood back does not read again | 2,222 | 258 | 820 | 3,078 | 352 | 946 |

The price is the median: everybody now waits for their turn. The line's rule of giving way is gone. Pauses still grow, for that gained little, and slow rivals were not measured with it.

**With real processes the gain is not shown.** These are single runs of `ppool-torture bank --seed 1 --pause-us 10000`, on a busy machine. The older binary had folds and no claims, and lacked other changes too.

| the calm spell's slowest call | folds | folds and claims |
|---|---|---|
| on two cores | 529 ms | 655 ms |
| on one core | 1,963 ms; 2,746 ms, with 7 refused | 1,787 ms; 2,008 ms, with 10 refused |

On one core the pool makes about 140 calls a second for 32 callers, and a gateway's 2 s are too few either way.

**Large transactions make no claims.** Twelve of about 100 keys came together on six servers that share a core. Each row has how many were refused, on four seeds.

| | refused |
|---|---|
| neither claims nor pauses for the old | 8, 10, 6, 0 |
| claims on their first five buckets | 7, 7, 6, 6 |
| both | 7, 0, 0, 0 |
| **only the young pause for the old** | 0, 0, 0, 0 |

So an update of more than five tags that is not folded pauses for half of an older rival's lead, and heeds no claim. A stream of small transactions can still hold it up until it hurries them, after a quarter of its time.

## Slow transactions that have no time left

Eight servers each kept one key closed for 700 ms, with a timeout of 2 s. Of 28 updates that would fit, 13 or 14 took effect: the rest of the time went to those who got their turn too late, and thought until their deadline.
A slow transaction that has waited for a rival now gives its keys back at once, if it has less time than the last two on that anchor took. Then 27, 27 and 28 took effect.

## Other threads share the cold keys

**Problem.** A fold made all its calls on the hot key's thread: for each purchase two reads and six writes, each by a full step.

**Choice.** A fold of eight tags or more has each call made at its key's home, as a quick write. A call that meets a rival or a changed key comes back, and takes the old way. Tidying up takes one message for each home.
Reads and intents still take one each, for a fold must know which member's keys keep it waiting.

Purchases a second as a script, 256 clients. Three boxes, a gateway of four threads and the load shared eight cores of a host with a load average of 45 to 70. No link-time optimisation. Each figure is one run of 3 or 4 s, with no wrong answer.

| | |
|---|---|
| before, with 20,000 buyers and a profiler | 2,303 |
| spread, with 100,000 buyers (**kept**) | 5,630, 5,961, 5,458 |
| and a member reads its own keys while it waits in line, in turn with the last two | 6,653, 5,801 |
| Valkey, with 20,000 buyers | 47,668 |

**The aim of 25,000 is missed.** A turn of 130 members took 22 ms: 4.7 to read, 6.4 to run, 2.2 for the anchor, 4.1 for the other intents, 1.6 to commit, and 3.3 until the next began.
The phases follow each other, and each waits for a thread that also has a quarter of the connections and of the cold calls.

**Wrong guesses.** That reading ahead would remove the first phase: it fell only to 3.8 ms, and one turn in ten then met a changed key and ran again. It was left out.
That the script was the next limit: it takes about 35 µs of a purchase's 170, of which the collector has 7 and the watch 5. It was left as it is.

## The slowest snapshots beside transfers

**Problem.** `a_snapshot_is_not_starved_by_transfers` compares the slowest 1% of snapshots and of transfers, and on one seed of forty the ratio was 1.39, for a limit of 1.25.

**What the trace shows.** On that seed the slowest snapshot took 725 ms, and the slowest transfer 715. Two servers' transactions waited for each other until one was aborted, and the turns behind them were late with both kinds of call in them.
A pool's slowest 1% are four snapshots but twelve transfers, so one late turn can move the one figure and not the other. Over 120 seeds the two differ by 1.4% on average.

Three servers have eight callers each. The times are means over the seeds, in ms.

| | seeds | calls | transfers' median | p99 of snapshots | p99 of transfers | seeds above 1.25 |
|---|---|---|---|---|---|---|
| **as it is** | 120 | 1,625 | 354 | 580 | 572 | 1 |
| the older aborts the younger after a third of the time | 120 | 1,644 | 353 | 550 | 539 | 2 |
| the same, and whoever has been held up writes its intents one by one, in order | 120 | 1,434 | 404 | 624 | 605 | 3 |
| a turn that has waited is folded anew, with those who have come meanwhile | 120 | 2,794 | 220 | 400 | 388 | 3 |

None makes the ratio steadier. The last is worth having for its 70% more calls: a fold's members are fixed when it begins to wait, so a server's callers otherwise need two or three turns among servers in place of one.
It is not in the product, for it has been run only on this script. Folding anew only after a wait for older rivals gave about the same on 45 seeds.

**Not taken.** A snapshot could go on looking for gaps while it stands in line. But a look and its fold would then both run its change, and the run that counts might not be the last.
