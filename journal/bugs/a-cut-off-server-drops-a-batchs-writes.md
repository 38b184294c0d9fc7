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

**Not taken.**

| option | why not |
|---|---|
| Overrule only an intent that is older than a timeout. | The batch may have committed, and its coordinator died. That narrows the hole, and keeps it. |
| Acknowledge every leg at the commit. | Legs leave no receipts, so a salvage of the decision's bucket could then drop an acknowledged write of a sound bucket. A leg whose own boxes fail before it is applied still ends unknown, and is applied later. |

**Cost.** If two boxes of a batch's first key go out while it is in flight, its other keys are refused until one is back. In the simulator a batch of 17 writes took 57 ms, with round trips of 2 ms.
Of 39 moments for that fault, 17 left keys waiting, and 24 if the gateway died too. A gateway that cannot reach a decision waits for the batch, and may be refused a write of a key that is always in one. Without a fault nothing changes.

**A wrong guess.** The first script cut only the gateways off, and showed no hole: the mender reached the decision, and applied the intents before anybody had discarded one.

**Tests.** The simulator's `gateway::cut_batches`. Without the fix one shows a hole and one a dropped write. They replace two scripts that demanded that the other keys be served.
The model of transactions has a get that reaches no decision, and fails if that overrules one. Two bugs are planted: `decision-out-of-reach-is-overruled` and `get-passes-an-old-intent`.
