# Slow syncs keep keys closed after a power loss

**Found by** an independent test of disks and restarts. It is what [an earlier fix](a-slow-box-and-one-restart-close-keys.md) has left.

**How it shows.** One box takes 0.4 s for a sync. After a power loss the other two are active after 7 to 17 s, though `--wait-for-third` is 3 s.

**Cause,** by reading. The election, the first map and the nameplates all wait for that box, and its 3 s begin only then. Each later map waits for it too.

**Tried, and not taken.** The wait was counted from the box's first late write. In four runs each on a busy machine, that gave 13, 6, 6 and 6 s, against 7, 7, 13 and 7 s.
The long runs were not traced. The next attempt should let the maps of a closed pool do without the slow box, where the others have a firm majority without its vote and its notes.

**Test.** `slow_syncs_keep_keys_closed_no_longer_than_the_wait_for_the_third_box` is expected to fail.
