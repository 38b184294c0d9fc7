# A small put began a write that its only follower could not take

**Found by** the simulator's scripts of full followers.

**How it showed.** One follower was lost. The other lagged, and had room for a put but not for the bucket. The put reached the primary, and could not be committed.

**Cause.** A write counted what its only follower had missed only if some box had been seen short of room. This one had not.

**Fix.** It counts that whenever it does without a replica, and so is refused before its swap.

**Test.** `a_small_put_begins_no_write_that_its_only_follower_cannot_take`, which was expected to fail.

**Cost.** Such a write fetches the missed values before its swap and not after, so it is likelier to lose a race.
