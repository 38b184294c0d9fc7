# Excuses of the search, made as narrow as their causes

Each box of the simulator now remembers which of its bytes were damaged or missed a change, and in which boot.

| what | was excused by | is excused by |
|---|---|---|
| An accusation | Any other disk, damaged label or mishandled sector that the box had ever had. It was judged only if its doubt outlasted the storm. | Another disk, or a mishandled sector with the notch, the stamps or a slot, since the box was last cleared. Noise excuses none. Each is judged at its CAS. |
| An unwatched disk whose boot had one stamp | That made any earlier fault of a mender count, for every doubt. | Only what is about the time of that stamp, or later. |
| An unwatched disk that has never gone down | Always, by a slip in a comparison. | Nothing. |
| A write over the only sound copy of a label or of stamps | Any damage on the box. | Harm to that label, or those stamps. |
| A format of a disk that has a stamp | Any mishandled sector. | One with the stamps. |
| A rank that is given twice | Any mishandled sector. | One with that head, or with the word or the holes of its record's segment, which can give that place to two writers. On a sound box, only a rank that had been given when the faulty one took a head without a record. |
| A state whose parent the ledger has not seen | Any unreadable slot on the faulty box. | A head that was swapped in there after its record was lost. |
| Live bytes inside the index | Any mishandled sector. | One with that segment's word. |

**Left as it was.** A gap in any box's stamps that is longer than the mender's patience still counts as a time in which the mender was blind. It applies to about one seed in 60,000, too few to test a narrower rule.

## What the seeds showed

No accusation of a member lacked a cause. A node with an old lease may accuse a box that has left and whose id has gone to another, which is not judged.
All but the third of these fail at `213492d` too.

| seed | cause | |
|---|---|---|
| 1,000,000,000,847 | The faulty primary lost a swap, and then the twin's record. So the ledger first met the twin on a sound box. | A false alarm, mended. |
| 1,000,000,001,065 | The faulty box lost the swap of its level, so the ledger took its new slots for heap, and missed a commit. | A false alarm. The ledger now goes by the map. |
| 1,000,000,008,273 | A lost swap of a segment's word gave it to two writers. A head came back with another record, and a stale swap won. | The first narrower rule was too narrow. |
| 1,000,000,013,672 | Twins. The first follower had just revoked one author's lease, so that one copied to the second alone. A put was absorbed by the other twin, and lost. | **A wrong answer,** of [this kind](bugs/primary-gives-a-rank-twice.md#what-is-left). |
| 1,000,000,020,675 | A write was on two boxes, for the third lacked room. One's slot went back, and the other revoked a writer's lease, who changed the view without it. | **A lost write,** [fixed](bugs/a-revoked-lease-hides-a-write.md). |
| 95,008,512 | Two boxes went down at once, while the mender's first session with the third was late. One came back empty, and the other was doubted. | A doubt that [has a cause](#four-seeds-that-were-traced-later). It is not excused. |

The ledger also counted a copy as a commit that the faulty box had taken against a promise which it had forgotten. It no longer does, if that head can have come back.

## A power cut within a verb

A script may cut a box's power just before one of that box's verbs. That connection's task was then not in its place, and lived on: it ran the verb and answered. Now the verb does not happen, and the task ends.
All scripts pass as they were. No seed does this.

## What a seed costs

About 90 ms of a core in the release build, and 130 ms with debug assertions, as CI runs it. The profile is flat: no function has 5%, and memory does not grow. Another allocator gained 2%, and was taken out again.

## Two excuses that the fixes of old disks needed

Two of CI's 10,000 seeds failed, and neither by a wrong answer. Both are known issues with tests of their own, and the store was not changed for them.

- Seed 469: two of four boxes went down, the next round of stamps ended the term, and a third box went 25 ms later. No mender saw that, so its disk waits beside an old third, as it must.
  The search took only a gap of two rounds for unseen. Now it also counts a box whose last stamp came when the majority was gone. To count every box as lost when a term ends was not built, for it would believe a disk that has run on unwatched.
- Seed 2291: [two boots looked alike](bugs/old-disk-is-believed.md#boots-that-look-alike), and a damaged third box was kept. For a while the operator dropped that copy. The store has since been changed, and that excuse is gone.

## Four seeds that were traced later

None is a wrong answer. The store was not changed for them, and no excuse was added.

| seed | cause | |
|---|---|---|
| 4806 at `9494682` | One box went, and the mender saw that. The second cost it its majority, so the third went unseen, and its disk hung when it was back. The first was then doubted: [three boxes that go in turn](bugs/old-disk-is-believed.md#three-boxes-that-go-in-turn). | The kind of seed 469. It passes at that commit once the search has the rule for that seed. |
| 95,008,512 at `213492d` | The mender had no session with one box, and a second reset its connection amid a round of stamps. That ended the term. The third had lost power 0.2 ms before, which nobody could know yet, so its end went unseen. The second came back empty. | The known issue of [an unwatched disk beside an empty one](bugs/old-disk-is-believed.md#an-unwatched-disk-beside-an-empty-one). The search goes by which boxes were up, and so does not know that the term had ended. |
| 97,009,187 at `bdca0ee` | A stamp reached only the first of its two copies. The mender read it there when it reconnected, and that copy was then damaged. The other shows the stamp before, so the box was accused. | The box does lack a stamp that it had flushed, but the search excuses no accusation by noise. With that one check left out for damaged stamps, the seed heals and passes. |
| 1,000,000,200,152 at `bdca0ee` | The faulty box forgot the first state of a view, and the view was begun again from a later, committed state. The ledger took the forgotten state for the only possible parent. | A false alarm, mended: on such a box, a state that names its base has that for its parent. The bucket is judged as before. |

## A witness reads an array that has just been freed

In seed 7980 a server with an old map looked for its last write on a box that had restarted, while the mender freed that array. The audit took the read for a step's.
A witness reads the array's owner before the slot and again afterwards, and ignores the slot if that has changed. So the audit now allows a read of a slot if the server has just read its array's owner,
and has since read only slots and the level on that box. A step never reads an owner, and a claim ends with other verbs.
