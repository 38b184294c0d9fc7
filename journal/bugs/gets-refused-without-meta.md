# Gets were refused while meta was down

**How it showed.** With meta dead and the free list used up, two thirds of the gets of expired keys were served, and the rest refused. So were a third of all gets, if the index was doubling.

**Cause.** Such a get has to write. The last reserve is for that, but only a sweep refills it, and only meta swept.

**Fix.** Whoever finds the reserves running out says so in the box's word `sweep_wanted`. If meta's heartbeat stands still, another takes meta's slot, sweeps that box once, and frees the slot (`meta/src/stand_in.rs`).

| who stands in | for | tests |
|---|---|---|
| the leading mender, after 0.5 s | gets, deletes, catching up and repair | `gets_of_expired_keys_go_on_without_meta`, `gets_go_on_without_meta_while_the_index_doubles`, `deletes_go_on_without_meta`, `a_restarted_box_catches_up_without_meta` |
| a server, after 0.75 s | its own gets | `gets_of_expired_keys_go_on_with_no_meta_and_no_mender`, `gets_go_on_with_no_meta_and_no_mender_while_the_index_doubles` |

A siege no longer excuses any get for want of room, nor a restarted box that cannot catch up without meta. That also settles the refusals of `chaos --seed 703` ([then](../a-million-seeds-on-format-4.md#the-refusals-of-chaos---seed-703)).

**A bug of the first version.** A stand-in kept meta's slot through all its passes, of which a very large box needs a thousand. A meta that came back was kept out for as long.
The slot is now free between passes (`a_meta_that_comes_back_takes_over_from_a_stand_in`).

**Three more,** with tests in [`stand_ins.rs`](../../crates/sim/src/scenarios/stand_ins.rs). The promise check's `no-meta` showed the first.

| what went wrong | fix | test |
|---|---|---|
| A put took a stand-in's heartbeat for meta's. It waited until its deadline, and was told `UNAVAILABLE` and to try again, though nobody would sweep for it. | The outlook says that it is a stand-in's. To a put that is a silent meta, so it is told `OOM`. | `a_put_is_not_told_to_wait_for_a_stand_in` |
| During each sweep that heartbeat called the whole box unused. So a box that is too small seemed only to lag, and puts skipped it. | It repeats what the last sweep saw. | `a_box_that_is_too_small_is_not_skipped_while_the_mender_stands_in` |
| One who took meta's slot just after the mender had shut the box kept it, even through a format. | It looks whether the box is still open, as meta does. | `a_stand_in_leaves_a_box_alone_that_has_just_been_shut` |

Two sweepers at once did no harm, nor one that pauses: to take the slot revokes the one before (`stand_ins_that_pause_and_overtake_each_other_free_nothing_live`).

**Cost.** One more read of each box in each round of the leader. While it stands in, the mender needs up to 512 MiB for marks, and a server 1 MiB and the segment table for each of at most four boxes.
Both revoke servers that are late by the times above. A box so large that one pass outlasts the last reserve still makes such gets wait for that pass.

Scripts that need a box to stay without room can no longer just kill meta. They use `Anatomy::unswept`, and so does the siege.

**Not chosen.** To call an expired key absent without deleting it would let a slower clock bring it back.
