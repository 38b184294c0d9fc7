# A command that only reads was told `OOM`

**Who found it.** An independent test of a full pool saw it once, for an `MGET`, and kept no trace.

**Cause.** A read may have to write: it deletes an expired key before it calls that absent, and a snapshot of keys that keep changing takes intents.
Without room for that, a plain get was told `Unavailable`. Every other read is an update, and passed the write's `Full` on. Whoever hears that deletes keys, and does not try again.
The simulator shows this with an expired key. Which of the two that test met is not known.

**Fix.** An update that may not write goes by the get's rule, `never_full`. The library's `update` cannot say beforehand that it only reads, and may still end as `Full`.

**Test.** `a_snapshot_that_cannot_delete_an_expired_key_is_not_told_that_the_pool_is_full`, which failed before.

**Cost.** None. The read is still refused.
