# `EXEC` succeeded though a watched key had come and gone

**How it showed.** With no fault. A watched key was absent, and was set and deleted while `EXEC` ran. Another tag of the transaction was in the same bucket.

**Cause.** The witness of an absent key is its bucket's last change. A transaction wrote its intents tag by tag, so it changed a shared bucket itself, and took every change there for its own.

**Fix.** All tags of one bucket get their first intents in one write, which compares all witnesses before it changes anything. The exemption is gone. If the index doubles and
parts those tags meanwhile, the attempt begins again. A commit that comes later than the transaction's patience first reads its decision, so that a pause does not leave it in doubt.

**Test.** `a_key_that_comes_and_goes_beside_another_tag_of_the_transaction_is_noticed`.

**Another way.** A transaction that put an absent key and deleted it again left an intent that only keeps the key. So the witness changed with the tidying up, and not with the commit, and an `EXEC`
that only reads could pass in between. Such a key now gets the intent of a delete. Test: `a_key_that_comes_and_goes_within_a_transaction_is_noticed_at_its_commit`.

**Cost.** None measured. Such a transaction makes fewer writes.
