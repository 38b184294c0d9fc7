# A slow third box kept all keys closed after a power loss

**How it showed.** After a power loss one box took 0.6 s over each read of its slots. The two sound ones served nothing until it was killed.

**Cause.** Until two replicas are active, a call and catching up both need all three, and a step gives up after 0.5 s. The two were believed only if the third had lost its session, which takes longer.

**Fix.** While a partition waits so, the leader reads slots as catching up does. A box that alone is late each time, for as long as `--wait-for-third`, counts as out. The others are believed under the same rules as then, and
it is compared with them afterwards. Test: `a_slow_third_box_keeps_no_key_closed_after_a_power_loss`.

**What it cost.** Such a box serves none of its partitions while it is compared. We did not lengthen steps, which would hold up grace.
