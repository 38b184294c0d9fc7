# `status` and `check` said more than they knew

**How it showed.** `check` called a damaged box sound if that was paused during the walk, and back for the look at its space. `status` said "every key has three copies" as soon as a paused box woke.

**Cause.** The walk left out replicas that were out of reach, and did not count that. `status` went by the map, in which a box that was paused, cut off or full stays active.

**Fix.** `check` walks such partitions again, twice at most, and otherwise is not sound. `status` compares the slots of up to a million buckets, looks again at those that differ,
and says `BEHIND`, or how many it has compared. If it had to leave out any that it chose, which are the likeliest to lag, it says `UNSURE`, and `buckets_behind` is `null`.
Each mender compares a small sample every ten seconds, for a gauge and an alert.

**Test.** `check_calls_no_box_sound_that_it_has_not_read`, `status_does_not_say_three_copies_while_a_box_lacks_writes`,
`a_comparison_that_has_left_out_a_bucket_does_not_say_that_none_lags`, `a_box_that_lacks_writes_is_noticed_though_it_serves`.

**Cost.** `status` reads up to 100 MB, and takes leases as a server does. A larger pool gets a sample, and is told so. A mender with `--metrics` reads 1.5 MB every ten seconds, also in a quiet pool.
The JSON's `healthy` keeps its meaning, that every replica is active. Under load `BEHIND` comes and goes, and rightly: we saw it in 7 of 25 looks on a busy machine with no fault.

**Not taken.** Marking a box in the map when the leader loses it. That misses a box which only a server cannot reach, and one that is skipped for want of room.
