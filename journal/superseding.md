# A command that changes nothing makes a given-up write lose

**Problem.** [No write leaves for a client that has given up](given-up-writes.md), and one that has left loses to the next swap. But a `DEL` of an absent key made no swap, so a late `SET` outlived it in 10 of 10 trials.
And a posted increment has no base, so only a lapse of 0.25 s kept it from a counter that had been reset.

**The rule** is in `protocol/src/give_up.rs`, and the model runs it. A call that *supersedes* needs a state above its ceiling. A state that overwrites notes that in its log, and a gateway's post from before it is declined.

## Which calls supersede

| option | verdict |
|---|---|
| Every command that may write | 300 racers for a seat would make 300 writes, and every worker that polls an empty list would race its producer. |
| Only those that the report named | `LREM`, `XDEL`, a `ZADD` of the same score and `DELIFEQ` fail just so. |
| Every write but a failed condition and an empty pop (kept) | A new command is safe by default. The exceptions tell their client what a read would. |

**Wrong guess:** that each such call needs a swap of its own. Any state that was not committed when the call began has decided the late swap, so a loser of the race answers from the winner's state.

Across tags, the second look of a snapshot supersedes in each bucket. Intents would do too, but take three writes and disturb watchers.

## Watchers

The witness of an absent key is its bucket's last change, which was simply the seq. Any `DEL` of an absent key would then have failed each `EXEC` that watches it, or a neighbour.

| option | verdict |
|---|---|
| Overlook only the batch's own state, as with a guard | The `DEL` is another client's. |
| Count such states in the five bits of `patience` | Every 32nd would fail a watcher. |
| Count them in 32 bits that were zero, under a flag that was zero (kept) | A node that knows nothing of it drops the flag, which only makes a watcher try again. |

A folded head has no room for the count. So an `EXEC` that watches an absent key in an empty bucket fails once, if the scrub folds that bucket meanwhile. The first version of the test met that.

## Posts

| option | verdict |
|---|---|
| The overwrite serves the board first | The letter may still be in the network. |
| Raise `since` | Every post under way would end unknown. |
| Call earlier posts void | A node of the earlier build could still apply one that its author has sent again. |
| Decline them, with a receipt (kept) | It is what a lapse did, so nothing changes in how a post is applied at most once. |

Only gateways' increments are declined. A crowd of the library's posted puts overwrites in every state, and would decline itself for ever.

## Cost

In the simulator, through the library. Before, a delete of an absent key was a read, and sent no atomics.

| call | round trips | atomics |
|---|---|---|
| a delete of an absent key, in a bucket that was never written | 4 | 12 |
| the same again | 5 | 12 |
| a put into that empty bucket, which must read its record | 5, where it was 4 | 12 |

300 servers that all delete one absent key wait 11.7 round trips at the median, and 22.2 at the slowest 1%. They make 0.38 swaps a call (one seed).

An increment through a gateway is declined if any other kind of write reaches its bucket while it is posted. It then races or is posted again, up to eight times, and after that races to its end. That was not timed.

Such a call leaves a record of 56 bytes on an empty bucket, until the scrub folds it. In a full pool that comes from the reserve for deletes, so its writer folds it at once. Without that, the 677th such delete in a simulated pool was refused.

## What is left

A flush deletes only the keys that it finds, so a late write of a new key outlives it. Only a write of every bucket could prevent that.
