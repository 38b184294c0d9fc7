# The index never grew again in an old pool, or after `recover-map`

**How it showed.** A pool that had made 2^24 maps took itself for a recovered one. In both, calls got slower until buckets overflowed.

**Cause.** A doubling of a forgotten map may have left a child on one replica, which a later doubling would have taken for born. So none was begun, and the test for that was the map's version.

**Fix.** The map notes the generation in which a doubling began. A child's state from before that is unborn, and a write on top of it drops its keys. `recover-map` leaps over the forgotten
generations, so their children are void. The ban is gone, and with it the test of the version. A second `recover-map` searches only for children of generations after the map that it found.

**Test.** `an_index_doubles_after_its_map_was_recovered`, with two planted bugs. It replaces the test that demanded the ban.

**Cost.** Two generations for each partition in the map, which is a change of format.
