# Bug: a dead box stayed a witness

**Found by** an independent test of disks.

**How it showed.** One of six boxes in three racks died, and was rebuilt. `status` said `healthy`. The reboot of another rack then closed every key.

**Cause.** A box that was gone was only chosen last, so it still filled a list of five. `status` counted it as a witness too.

**Fix.** A dead box leaves each list that can spare it. At first it left all, which [gave stale gets](a-death-weakens-the-lists.md). A box that is absent joins none, or each new mender would put it back. `status` asks for a witness once the living are too few.

**What stays.** In that pool the dead box's neighbour has four others left, in two racks, so one rack has most of any three. Only a list of two or four would outlast both racks. Those let a box pass by half of its witnesses,
so a machine that is restored with its memory could answer. The right answer wins: `status` says `FRAGILE` until the witness is added. For the same reason a dead box keeps the last of three places until it is drained.

**Tests.** `a_dead_box_leaves_the_lists_that_can_spare_it`, `no_death_leaves_a_list_with_two_witnesses`, `a_pool_that_has_healed_from_a_dead_box_outlasts_a_rack_with_the_witness_that_it_asks_for`.
