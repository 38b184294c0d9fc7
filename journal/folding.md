# Transactions on a hot key

**The problem.** Every purchase changes one stock key, and held it for a whole transaction. That gave about 1,100 purchases a second, and 41 across zones. With more on offer the rate collapsed, because
those who had waited for long left the line and fought. [ARCHITECTURE.md](../docs/design/transactions.md#transactions) says what was built.

## Choices

These were decided by argument.

**A fold is an ordinary transaction.** Only its change is new: it runs the members in turn. So the rules, their model, exports and salvage needed nothing for it.

**Lines for all keys, not a queue for one.** A member with two hot keys could be passed between two queues for ever. In lines that it joins all at once it keeps its place.

**A member's refused or silent key aborts the attempt.** Going on without that member would be cheaper. But a late intent would be applied, and a salvage takes a named tag without an intent for an abort.
The price: an aborted attempt changes its buckets, so another member's `WATCH` of an absent key then answers nil.

**Versions.** A library's change can read them, so each member's write needs one. They come from the step after the read, which has 255. The last write of a key gets another when it is applied, so a
library's member that would only read such a key waits for the next turn. A gateway tells no versions, and needs no such wait.

**Not built:** a commit that needs no intent on the hot key, and lets the next turn begin early. It changes the proof, exports and salvage. Nor do other threads share the writes of the cold keys.

## Figures

**Folding, by itself.** Purchases a second as a script through one gateway, with totals checked. Pool and load shared three cores of a machine whose load was 50 to 90 on 32 cores, which made
0f18815 over ten times slower than usual. **So the aims of 11,000 and 5,000 a second were not tested.** Runs are in turn, and there was no time for three of each.

| | 0f18815 | folded |
|---|---|---|
| 16 clients | 98, 48, 71 | 635, 282, 282 |
| 256 clients | 50 and 23, with 373 and 442 errors | 1,190, with none |
| 1,024 clients | 39, with 1,882 errors | 916, with 1 |
| 1 ms between zones, 1,024 clients | 4 and 6, with 2,000 errors | 94 and 83, with 10,455 and 5,710 errors |

The rest is from the simulator. A transaction of one member takes 8 or 9 round trips, and one of twenty 8 to 12.

**Few receipts.** A purchase's two cold keys take four writes in place of six. 200 purchases that arrive together make 1,541 calls, of which 600 are their first looks. This was not timed.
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
