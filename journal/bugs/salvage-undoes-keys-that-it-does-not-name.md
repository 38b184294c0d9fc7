# Bug: `salvage` undid writes of keys that it did not name

**Found by** an independent test of the operator's tools.

**How it showed.** An `MSET` was acknowledged, and its gateway was killed before it had applied the intents. The first key's bucket was lost. After the salvage the other keys, in sound buckets, had their earlier values.
An operator who wrote every named key again was left with half a transaction.

**Cause.** With no decision and no receipt, nothing shows that the transaction was committed, so its intents are discarded. The command had found them, and said nothing.

**Fix.** It names those keys with the anchor's bucket, before it asks for the salvage. The write itself cannot be kept: a transaction that was aborted leaves the same bytes.

**Cost.** For an intent that has only an alias, the walk reads one part of a value.

**Test.** `a_salvage_names_the_keys_of_other_buckets_that_it_costs_a_write`.
