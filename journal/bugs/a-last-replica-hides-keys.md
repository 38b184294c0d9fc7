# Bug: `salvage --lost` dropped keys that had three copies

**Found by** reading, and by an independent test of the operator's tools.

**How it showed.** One box was paused amid a doubling, and the two others of some keys were then lost. After the command, 11 to 30 of 1,500 old keys were absent, though that box had held them. `check` said `sound`.

**Cause.** Parent and child are buckets of their own, and each needs only two replicas.

- A child was born on two, and the parent shed its keys. The parent's next write took that state to the third, which so gave up its only copy.
- A doubling ended while one replica lacked some children. Only the last doubling is made again for a last replica, so after the next those keys lay where nobody looked.

**Fix.** A parent sheds only what every replica of the child has. A doubling ends only once the mender has seen every child on every replica, and has copied those that were missing.
It also ends only in the generation in which that was seen, for a later one may have given those replicas up. That race is from reading: a script for it passed without the rule, and was dropped.

**Not taken.** To copy the missing children only before the next doubling cures the second case alone. Once a doubling has ended, any write of the parent drops the keys.

**Cost.** The mender reads the children's slots once more. While a box is out, its partitions that were splitting stay so. The keys that have moved then take their room twice, and a get of an absent key takes the slow path.

**What is left.** A server that has found a box short of room sheds all the same, for otherwise one box that is out could stop the deletes of a full pool. So [does the mender](a-waiting-doubling-fills-the-boxes.md).
And an earlier release may have ended a doubling beside a replica that lags. In both cases the keys have two copies until the scrub has come by.

[A rule for each replica](../a-replica-sheds-only-behind-its-child.md) has since replaced the first half of this fix.

**Tests.** `a_last_replica_keeps_the_keys_of_a_child_that_it_has_missed`, `a_last_replica_that_has_lagged_through_doublings_hides_no_key`.
