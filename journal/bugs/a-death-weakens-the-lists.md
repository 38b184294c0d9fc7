# Bug: a death weakened the lists of witnesses

**Found by** an independent test of the fix for [a dead box that stayed a witness](a-dead-box-stays-a-witness.md).

**How it showed.** After a box had died, a rack went back to an image while another holder was out, and 150 of 300 gets were stale.
And a rack that had been out for longer than `--rebuild-after` was of no use when it returned during the outage of another: all keys stayed closed.

**Cause.** That fix chose lists among the living, as if the dead had never been in the pool. In six boxes on three racks, a list of five became one box of each rack.
Its box's neighbour and one that had missed the write were then a majority. Without a whole rack, two of the three were in one other rack.

**Fix.** The racks alone decide the shape of a list: its length, whether it is spread, and how many witnesses are outside the box's own rack. Who is gone decides only which boxes fill that shape.
Five become three only if those three live, keep the rest of the shape, and outlast more losses. The invariant stands atop [`lists.rs`](../../crates/mender/src/plan/lists.rs).
`status` judges the lists that the pool will really have, with their dead.

**Not chosen,** and not built:
- Never to shrink. In five boxes on three racks with a witness-only box, one death would then leave lists that the reboot of a rack defeats, though three other racks are alive.
- To keep a dead box only while it holds replicas. The stale gets came after its rebuild.

**Cost.** A pool that lacks witnesses may keep a dead box in a list of three, where a second box of some rack could have had its place. The loss of one more box then closes keys. `status` says `FRAGILE`, and a witness ends it.
A witness-only box that is dead keeps its place in the same way.

**Tests.** `a_rack_that_goes_back_after_a_death_is_not_believed` had a stale read without the fix, and `a_rack_that_was_given_up_stands_in_for_another_when_it_returns` a refusal.
`lists::tests` takes every layout of up to eight boxes through every order in which up to three go and return. All four of those failed before.
They also found that a first form of the fix let a list in a pool of two racks shrink, and then take in its box's neighbour.

`a_dead_box_leaves_the_lists_until_it_is_back` demanded the weak lists. `a_dead_box_leaves_the_lists_that_can_spare_it` replaces it.

**What is left** is the same kind in the voters, which that test met by chance. Where an even number of boxes could vote, the one that is given up loses its vote first. If that was its rack's only one, another rack has a majority,
and without that no mender can let the first rack back in. To keep the dead rack's vote was considered and not built: one more dead box would then end all elections, which takes fewer faults.
`a_rack_that_has_lost_its_vote_stands_in_for_another` is expected to fail.
