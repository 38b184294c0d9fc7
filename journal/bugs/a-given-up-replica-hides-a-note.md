# A forgotten slot was served once the other holder came back empty

**Found by** an independent test of the core, on real processes, in 5 of 12 pools.

**How it showed.** A write was acknowledged on two boxes, for the third was late. One forgot its slot, and the other came back on an empty disk. Gets showed the old value, though a commit note named the new one.

**Cause.** A step read notes only if a *member* was unheard. A replica that the map has given up is no member, so two slots passed for all.

**Fix.** A step reads the notes whenever a position is unheard (`Group::lacks_one_in`). One rule, `shows_loss`, tells steps and the mender that an answered state is missing. The key is refused, and `salvage` serves what is left.
The same mistake was in four more places:

| where | now |
|---|---|
| A repair read no notes. | It first quarantines a slot that is behind its note. |
| An old disk was formatted, though it had the forgotten write. | It is kept, as it is beside other damage. |
| A replica that moved in got no note. | It inherits the latest secured one, if a replica that stays may lack that state. |
| A note over a million writes ahead could not be read. | The check holds the rest of the seq, and is solved for it: 268 million writes, in the six views that are likely while one replica is out. |

**Not taken.** To bring the state back from its record. Nothing points to that any more, the next sweep frees it, and a lost race leaves records of the same rank.

**Tests.** On real processes 4 of 6 pools served the old value before, and none of 8 after. In the simulator's `commit_notes.rs`: `…when_the_other_holder_comes_back_empty`, `no_repair_builds_on…`, `an_old_disk_is_kept_if…` and `a_replica_that_has_moved_or_been_rebuilt…`. Each fails without its fix.
Without the second, the first cast shows no wrong answer, but a bucket that neither serves nor can be salvaged. In `layout`: `a_note_tells_its_rank_beside_a_replica_that_has_been_out_for_hours`.

**Cost,** by counting. Beside a lost replica a step reads two more words, in the frames that read the slots. A move reads 8 more bytes for each bucket and replica.
A repair takes one more round trip, and so does each bucket when an old disk is vetted.

**What is left.** A note cannot be read if it is over 55 views or 268 million writes ahead of both slots, or over a million in an unlikely view. A promise that is over 7 generations or 15 views past the noted state takes its place.
