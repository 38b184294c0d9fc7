# A slow box and one restart closed every key

**Found by** an independent test of disks and restarts.

**How it showed.** One box took 0.6 s over reads of its slots, or 0.4 s for a sync, and the pool served without it. Then another box restarted, or all did. Keys were refused until the slow box was killed.

**Cause.** A replica that catches up needs both others, and is believed only if one of them is out. The leader looked for a slow box only where two replicas had restarted, and only by its reads.
A box with slow syncs kept losing its session and getting another, so it was never out, and always seemed about to arrive.

**Fix.** The leader times each label and nameplate that it writes anyway, and remembers that across sessions (`pace.rs`). It probes reads wherever one replica catches up. A box that is late by either measure for
`--wait-for-third` is left out of a belief, with or without a session, if both other boxes serve. Beside a trusted disk nothing is left out, for that would give up writes that are in reach.

**Tests.** `one_box_restarts_beside_another_that_reads_its_slots_slowly`, `…_that_syncs_slowly`, `all_boxes_restart_and_one_syncs_slowly`, and the fault run `slow`.
On real processes with syncs of 0.4 s, two boxes were active 7 s after a power loss (one run).

**Cost.** The restarted replica is believed without having caught up, as beside a dead box, and the scrub raises it later.

**What is left.** A slow box that has a session still delays each map, by up to 2 s in each of its three stages. So beside it a restart takes seconds, and beside a dead one less than a second.

**Not chosen,** and not built:
- Ending the session of every slow box. A box that is slow because it is being filled would be dropped, and its rebuild would never end.
- Writing its labels in the background. It could then show a map that its label lacks, and recovery has not been checked for that.
