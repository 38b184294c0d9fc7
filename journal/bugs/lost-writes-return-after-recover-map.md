# Bug: writes that `recover-map --lost` had given up came back with their boxes

**Found by** an independent reading of the code, and then shown in the simulator.

**How it showed.** A replica that a lost map had replaced served together with one that lagged, and gets answered with an earlier value, as the command warns. Then the third box returned, and the value changed with no write.

**Cause.** That of [the third box after `trust-disk`](the-third-box-returns-after-trust-disk.md): two replicas were believed that may lack answered writes, and the third stayed a member.

**Fix.** The command marks a replica as trusted if its box has restarted and has not passed its witnesses, or if a lost map may have moved it to a box that is given up.
Forgetting the replicas of all boxes that are given up would close keys for good which those boxes can still bring back.

The first version marked a replica by letting it in anew. That also fenced it, so its position no longer looked vacant to a late heir, and `a_second_recovery_finds_a_move_that_was_followed_late` failed.

That version also spared a replica which a lost map had moved to its box. But another may have moved it on while that box was down, so it is marked too.

**Cost.** Where two such replicas have served, the third is rebuilt and does not catch up.

**Tests.** `writes_that_were_given_up_with_their_boxes_do_not_come_back_with_them`, and `…_beside_a_replica_that_has_moved_twice`.
