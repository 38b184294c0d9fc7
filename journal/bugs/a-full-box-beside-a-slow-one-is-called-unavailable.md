# A put beside a full box and a slow one was told `Unavailable`

**How it showed.** Seed 70253997 at `f644425`: meta is dead, one box is full, and another's disk hangs. The put is rightly refused, but not as `Full`.

**Cause.** Each second step did without the full box, and then waited in vain for the slow one. A call ends with the obstacle of its last step, which was that silence.

**Fix.** Silence in a step that has skipped a box keeps the obstacle of the step before (`Retry::obstacle`).

**Test.** `a_put_beside_a_full_box_and_a_hanging_disk_is_told_that_there_is_no_room`.

**Cost.** None.

## Three mistakes of the simulator, from the same search

| seeds at `f644425` | mistake | now |
|---|---|---|
| 70535289, 40453179, 40956789 | Before a salvage, the operator did not delete keys for a replica whose box cannot hold a second copy of a huge bucket. In other runs it does. | It does so there too. |
| 70168614 | A siege counted on a restarted box that had no room to catch up, with meta dead. | It looks at that box's free list. |
| 70316564 | One job of the mender undid two flipped bits just before another, which had read both, quarantined the replica. The same repair ends that quarantine. | The audit allows what that mender had just read. |
