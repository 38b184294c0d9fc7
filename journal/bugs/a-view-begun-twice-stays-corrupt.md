# A bucket whose view was begun twice stayed corrupt

**Found by** the simulator's script for [a second start of a view](primary-gives-a-rank-twice.md#the-scrub-put-one-start-of-a-view-over-another).

**How it showed.** A primary forgot that it had begun its view, and began it again from an earlier state. Each follower had one start. Every call got `CORRUPT`, for good.

**Cause.** Each base was the highest state that was heard. That was the first follower's start, on which nobody may build, so the repair of the quarantined primary failed too.

**Fix.** The repair begins the next view from the second follower's state (`Heard::overruling_start`). The [primary's note](twins-on-two-followers.md) had chosen that start, so nobody has answered from the other.

**Test.** `a_bucket_serves_though_each_follower_has_another_start_of_its_view`, which was expected to fail. No model has this rule.

**Cost.** None. The bucket answers `CORRUPT` until a mender has come.
