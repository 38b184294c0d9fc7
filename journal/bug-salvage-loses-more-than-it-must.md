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

**Not taken.** Walking the whole pool for the decision's intents: one that lies in another lost bucket would still be missed.

## What is left

A decision whose state is gone on all three boxes cannot be kept. An intent that is then found in another bucket is discarded, though a third bucket may have applied its own.
Take two runs. In one the transaction committed, and a plain put then overwrote the key that had applied its intent. In the other it was aborted, and the same put was made.
What is left is the same, and the last intent must be applied in one and discarded in the other. So no `salvage` can be right with what transactions write today.

Another protocol could. If a bucket that applies an intent kept a receipt until all others had applied theirs, then a transaction of which no receipt is left has changed no
bucket that is left, and could be discarded whole. That costs each transaction one more write in each of its buckets, and each intent a list of the others. It has not been built. `salvage` says for which buckets this may be so. Test, expected to fail: `a_salvage_of_a_bucket_that_is_gone_tears_no_transaction_elsewhere`.
