# Two or three copies lay in one rack, and `status` said nothing

**How it showed.** A pool that began in one rack and grew into three kept its old placement. In a pool whose first boxes named no rack, two boxes of a new rack got the same keys.

**Cause.** A replica was moved only off a box that was leaving or too full. All boxes without a rack were counted as one rack, and with two racks the rule was off.

**Fix.** A replica that shares its rack is moved like one on a draining box. Each box without a rack is one. `status` has a line `RACKS` while any is left.

**Test.** `a_pool_that_grows_into_three_racks_has_no_two_copies_in_one`.

**Cost.** Those moves. A small third rack fills up before the others, for it must take a copy of every key.
