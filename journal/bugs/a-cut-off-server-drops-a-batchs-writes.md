# Bug: a server that was cut off dropped the writes of another's pipeline

**Found by** an independent test of partial cuts. The manual had a narrower form as fine print, for two boxes that are really out.

**How it showed.** All six boxes ran. One gateway had lost its links to two of them, and only read. Pipelines of `SET`s through another gateway got holes: a write ended `UNKNOWN` and never landed, and later ones were answered `OK`.
That was 170 of 247 pipelines in one run. With a dead gateway and two paused boxes, 5 of 30 had a hole, and an export could hold a write that never took effect.

**Cause.** A pipeline's writes commit together, under one decision. To keep their keys free of that decision's boxes, whoever could not reach it discarded the intent that it had met.
So one server's view passed for the pool's. The coordinator reached all boxes, and committed.

**Fix.** A verdict comes only from the decision. Whoever cannot read it waits until the intent is gone, as for any transaction. That deleted the second way to settle an intent, its two timers, and the note's flag.
Stored notes may have that bit set, and it is ignored.

A cut-off gateway would then wait for one batch after another on a busy key. So a get waits only for the intent of its first look. One that came later was not committed when it was written, so the value beside it was current during the get.
That holds only within one timeline, for a restore can bring an old intent back. A waiter also looks sooner whether its intent is gone: after twice the patience for a box, and not after an eighth of its time.

**A second hole,** found by an independent test of this fix. If the writer's own links broke amid the commit, all the batch's writes ended `UNKNOWN`, somebody aborted it, and the next command of the pipeline was applied.
The writes that wait behind a batch in doubt are now overdue, and so refused. To close the connection would also cover what has not arrived yet, but a stock client would then send the whole pipeline again.

That script also showed keys that waited for a whole timeout behind a commit which had never been sent. A batch now gives up such a commit after an eighth of its time.

**Not taken.**

| option | why not |
|---|---|
| Overrule only an intent that is older than a timeout. | The batch may have committed, and its coordinator died. That narrows the hole, and keeps it. |
| Acknowledge every leg at the commit. | Legs leave no receipts, so a salvage of the decision's bucket could then drop an acknowledged write of a sound bucket. A leg whose own boxes fail before it is applied still ends unknown, and is applied later. |

**Cost.** If two boxes of a batch's first key go out while it is in flight, its other keys are refused until one is back. In the simulator a batch of 17 writes took 57 ms, with round trips of 2 ms.
Of 39 moments for that fault, 24 left keys waiting if the gateway died too. Otherwise 17 did, before unsent commits were given up early. A gateway that cannot reach a decision waits for the batch, and may be refused a write of a key that is always in one. Without a fault nothing changes.

**A wrong guess.** The first script cut only the gateways off, and showed no hole: the mender reached the decision, and applied the intents before anybody had discarded one.
It also had guessed ceilings of 6 and 16 on those waits, which its first run with the fix broke. A second reader objected when they were only dropped. Keys may now wait only while the batch's writes are unanswered or unknown.

**Tests.** The simulator's `gateway::cut_batches`. Without the fixes two show a hole and one a dropped write. They replace two scripts that demanded that the other keys be served.
The model of transactions has a get that reaches no decision, and fails if that overrules one. Three bugs are planted: `decision-out-of-reach-is-overruled`, `pipeline-goes-on-behind-a-batch-in-doubt` and `get-passes-an-old-intent`.
