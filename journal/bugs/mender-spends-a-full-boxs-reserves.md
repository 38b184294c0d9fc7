# The mender got in the way of gets beside a box that lags for want of room

A tester of the data path found all these cases, on real processes.

## The scrub filled the last reserves

**How it showed.** One box had missed more writes than it could hold, and another was lost. Within seconds, and with no call at all, the full box's reserves were gone. Gets of expired keys were then refused, and deletes got `OOM`.

**Cause.** A state that only its primary showed counted as uncommitted, though it had a commit note. So the scrub committed it, and such a copy may use the last reserve. Those values are live, so no sweep gave the room back.

**Fix.** The scrub reads the note, as a get does. It then raises the box like any that lags, from the reserve for repairs.
Test: `the_scrub_leaves_the_last_reserves_of_a_full_box_alone…`, which failed before. It costs one small read for each such bucket.

## Levelling began a write that could not end

**How it showed.** A box restarted, and had no room for one large bucket. Then another was lost. Gets of that bucket were refused for good, though no write had been under way.

**Cause.** The same. After the belief the state was of an older generation, so the mender made it again on the primary. The copy found no room, and the new state had no note.

**Fix.** Levelling reads the note too. Test: `a_mender_begins_no_write_that_a_full_box_cannot_take_after_a_belief`, which failed before.

**Not changed.** The check of an old disk commits such a state in the same way. And a writer sets room aside for all that its only follower has missed only once it has seen that box short of room.
Both were read from the code. No test shows harm from the first; for the second, see [below](#a-small-write-closed-a-large-tag).

## Gets did both

**How it showed.** With that fixed, gets of the large bucket were still refused. And after any new generation, plain gets filled the full box's last reserves.

**Cause.** A get makes a state of an older generation again if the second follower lacks it, and no note is in reach. It did so from the last reserve, and set only a header aside for the copy.

**Fix.** It first fetches what that follower lacks, so that all is counted. If that is any value, it takes only room for puts, as the copy in the same generation does. Without room it answers as before.
Tests: `a_get_of_an_older_generation_leaves…` and `…_begins_no_write…`.

**What it cost.** Such a get does without a full second follower, where the reserve would have brought it along. That is one more way in which a box that [forgets a write](primary-gives-a-rank-twice.md#what-is-left) meets one that is full.

## A small write closed a large tag

This is open. A tester of the fixes above found it, on real processes.

**How it showed.** One box lagged on a tag of 8 MB that [did not fit there](#a-large-tag-does-not-fit-beside-itself), and another was lost. Gets worked. Then a `SET` of one byte in that tag ended unknown, and all its gets were refused.
If the box that lagged had restarted, that happened with no call at all, in 4 of 28 pools. And the get of an expired key of that tag was refused.

**Cause.** A writer counts what its only follower has missed only once it has seen a box short of room, and this one has room for puts. So it sets a small copy aside, swaps the primary, and then cannot commit.
By reading, the mender's catch-up does the same, when it commits a state of an older generation. That was not traced. And a get must delete an expired key before it says that it is gone.

**Tried.** `Plan::prepare` called `prepare_only_follower` whenever there is only one follower, and not only if a box is short. That cured the small put: its script passed, and on real processes the `SET` got `OOM` and gets went on
in 8 pools of 8, where 3 of 4 had failed. All older scripts and CI's 10,000 seeds passed too. But the script of the catch-up still failed, so it has another cause, or one more. The expired key was still refused, for its delete does not fit.
The change is not in: it moves the simulator's dice, and was not run together with the last changes to the mender and meta. It is the next thing to try.

**Tests.** `a_small_put_begins_no_write…`, `a_catch_up_begins_no_write…` and `an_expired_key_is_read_though_the_only_follower…` are expected to fail.

## A large tag does not fit beside itself

This is open.

**How it showed.** Three boxes of 32 MiB were 76% full, with one tag of 8 MB. Its values were replaced while one box was away. That box never caught up on it, and after the loss of another, writes of that tag got `OOM`.

**Cause.** A replica gets a state in one swap, so its old and its new values must fit side by side.

**Not built.** To give up the old values first would leave that replica without a state, and so without its vote, and lose the second copy of any value that stays. To copy a few values at a time needs states that no primary has made,
like the [hollow copies](room-that-stays-open.md) that lost one. To tie a tag's limit to the smallest box would refuse writes that are taken today, and not help tags that are stored already.

**Test.** `a_box_that_is_not_full_catches_up_on_a_large_tag` is expected to fail.
