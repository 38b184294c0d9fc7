# Salvage lost more than it had to, and did not always say so

**How it showed.** It dropped a committed decision whose blob was damaged, so the other half of a transfer was discarded. Interrupted, it never named the keys that it had dropped,
and left its request for any later mender. A bucket that had had 2^40 writes, and of which nothing was left, got versions that it had had before.

**Cause.** An entry was kept only with its blob, though a decision's verdict is in the header. The report came after the deed. The mailbox has no notion of time.
The leap of the seq was a constant.

**Fix.** 
- The decision is kept as a *relic*, with an empty note. The mender never removes it, for the note was the list of its intents. No call waits for it to make room.
- The command and the mender's log report first. A lost intent to delete a key is reported too.
- The leader drops a request that accepts a loss (also `--lost`, and `recover-map`'s word for a disk), unless it has found that mailbox empty in the last 5 s. Commands already ask again.
- The seq also leaps to the time in microseconds, which no bucket outruns.

**Test.** `a_salvage_keeps_a_decision_that_it_can_read`, `an_interrupted_salvage_has_named_its_keys`, `a_request_that_was_left_behind_is_not_granted_later`,
`versions_go_on_rising_after_the_loss_of_a_busy_bucket`.

**Cost.** Format: a kind of decision, and a time for each partition in the map. A relic takes one entry for good, and `check` counts it. The rank of a bucket whose versions have leapt
no longer fits a summary, so its calls take one more round trip, and the scrub visits it in every pass.

**Not taken.** Removing a relic after a walk over the pool for its intents: one that lies in another lost bucket would still be missed.

## A decision that is gone

**How it showed.** The anchor's bucket was lost on all three boxes. An intent that was then found in another bucket was discarded, though a third bucket had applied its own.

**Cause.** Take two runs. In one the transaction committed, and a plain put then overwrote the key that had applied its intent. In the other it was aborted, and the same put was made.
What was left was the same, and the last intent must be applied in one and discarded in the other. So no `salvage` could be right with what transactions wrote.

It had three siblings. A server that had read "committed" before the loss could apply its intent after the salvage. A pending decision from an old state could be made a second time.
And a commit that only a primary had held could come back, after an abort had overtaken it.

**Fix.** [`protocol::transaction`](../../crates/protocol/src/transaction.rs) has the rules.
- A tag that applies its intents keeps a *receipt* until all others have applied theirs. The receipt of a relic becomes a relic.
- Unless a bucket's latest state survives, the command first walks the pool, and puts a *stay* on each intent that is anchored there. Whoever meets a new stay reads the decision again.
- If it finds a receipt, it applies all intents. If it finds none, and one of the tags has no intent either, it discards all. Otherwise no tag has acted, and they follow the decision that is kept.
- The salvaged state has no pending decision.

An acknowledged transaction that no other bucket has applied yet is lost whole with its anchor. Only the lost bucket knew of it.

**Test.** `a_salvage_of_a_bucket_that_is_gone_tears_no_transaction_elsewhere`, [`orphans.rs`](../../crates/sim/src/scenarios/orphans.rs), and [a model](../../crates/model/src/transaction/salvage.rs). Only the model shows the pending decision that is made twice.

**An attack** found that the command could itself tear a transaction. It also deals with anchors whose buckets serve: one that it has just salvaged with its latest state, or the child of a lost parent.
A commit there, between the walk and the stays, left the anchor's tag with neither intent nor receipt, and the other intents were discarded. A committed decision that a stay finds now counts as a receipt.
Test: `a_salvage_tears_no_transaction_that_commits_meanwhile`.

**Tidying up could never end.** The mender had one timeout for both passes over all tags, and began at the first tag each time. If that was too short even for passes that change nothing, the decision stayed for good.
It now has a whole timeout after each tag that is done. That holds up its walk for as long. Test: `a_transaction_is_tidied_up_however_many_tags_it_has`, which asks that one try be enough.

**Cost.**
- A transaction on three or more tags writes each tag but the anchor's three times, where it was twice. The third write comes after the answer. One on two tags costs the same as before.
- Receipts stay while the boxes of another tag are out. A `WATCH` of an absent key in their buckets then makes all its tries, as it does beside a decision.
- Such a salvage reads every bucket, as a `SCAN` does. It is refused while a bucket that is not lost cannot be read.
- Format: a receipt is the fourth kind of decision, and an intent counts its stays in the field for a deadline. A build that does not know them takes a receipt for a decision.

**Not taken.** To mark all intents as committed before any is applied costs the same writes, and a key would then wait for the boxes of all the others. A list of all tags in each intent
would save the walk, but grows with the square of their number.
