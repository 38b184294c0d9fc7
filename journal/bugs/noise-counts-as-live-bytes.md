# The simulator counted noise as live bytes

**How it showed.** A seed failed with `space does not come back: box2 lacks -2432 bytes`. The boxes had slots for one more level than their partition, and one of those heads had been overwritten with noise.

**Cause.** The checker was wrong. One word of noise in 500 is a bit from a sound head, and this one named 2,432 bytes at about 1.6 TB. The sweep ignores what lies outside the heap, and the checker counted it.
Elsewhere the scrub mends such a head before space is counted. But neither it nor `check` reads a slot above its partition's level, for that holds nothing.

**Fix.** The checker counts only what lies in the heap. Each byte of the heap must still be either reachable or free, and bytes outside it can no longer make up for a leak.
That alone would also pass a slot in use that names such bytes, or a value that crosses the end of a segment. So the checker asks for those by name.

**Test.** `noise_in_a_slot_that_is_not_yet_used_takes_no_room_and_stops_no_doubling`, which failed with the same words. It also shows that the pool is sound after the doubling that takes the slot into use.

**What stays.** Until that doubling, a head that cannot be read at all keeps meta from taking its box for quiet. It then sweeps as often as on a box that is written to.
