# Bug: one disk from before a restore undid the writes after it

**Found by** an independent test of the operator's tools.

**How it showed.** A pool was restored, and all keys were written anew. One box then started on the disk that it had before, and 500 of 500 gets answered with what the restore had given up.
A box that had been added after the copy did the same with no fault at all: the election took its map, and 395 of 600 transfers were torn.

**Cause.** Nobody tells the pool of a restore, so it goes on from lower notches, terms and generations. The abandoned disk is the newest by every count.

**Fix.** Boot ids are random, and a box is opened only under a boot that an agreed map has let in. So a disk counts only if the map knows the boot under which it was last opened ([`lineage.rs`](../../crates/protocol/src/lineage.rs)).

- The map keeps a box's earlier boots for as long as it has no active replica. Those bytes follow the end of the map, so the format stays 6, and a healthy pool's map is as before.
- A label may hold a mere proposal. The nameplate says whether the box was opened under it, for it gets that map's version first.

**Two attempts that only narrowed it.** Both inferred the boot from what the maps already had, and said nothing where they could not.

| attempt | what an independent test found |
|---|---|
| Compare the boots under which a replica is active. Exempt maps that have leapt. | A disk that was catching up passed. An abandoned map that had leapt disowned nobody. |
| Take fences as proof too. | A disk passed that had stopped before the first fence. Any disk passed while the restored map had its box catching up. |

**Not taken.** The last boot under which the box had an active replica is not enough. A box that has been down since the restore, and had only just been let in before it, has the same one in both histories.
Terms from the clock would keep an abandoned map from winning, but a clock that is ahead would then defeat the leap after `trust-disk`. A new series after each power loss would take every disk as it is.

## The disk also closed the pool

Its notes were above the notches of the restored disks, so those counted as old. And its map won the next election, and disowned them all.

The mender now erases such notes on a disowned disk. An election passes over a map that disowns a majority which has not restarted since it was labelled ([`disowned.rs`](../../crates/mender/src/boxes/disowned.rs)). The disk is then formatted like any old one.

## Where boots do not tell

These were known from reading. Each was then scripted, and failed.

| case | how it showed | fix |
|---|---|---|
| `recover-map` ran without the box, or `trust-disk` with a catalog that knew a later map. Both forgot the box's lineage, for lost maps may have let in any boot. | Gets answered with what the restore had given up. | The lineage stays. The map also keeps its highest floor at that time. Lost maps cannot have a lower one, and an abandoned future has. |
| The copy was of running boxes, and the box has been out since the restore. Its boot is in both histories. | The same. | A disk is disowned if its map was agreed, and had reached the generation of a floor without that floor. |
| The same, but the future began too few generations for that, or the floor has risen again since. | Its notes closed the pool. | A page is turned only once it is noted. So a disk is disowned if its notch is over a page beyond the notes of most witnesses, and the others have served on a new floor without it. |
| An earlier release had only just let the disk in, so its boot may be a mere proposal. | Gets answered with what the restore had given up. | Such a boot is excused only while no floor has risen. |
| Most boxes restart just as the disk returns, and each map disowns the other's disks. | No mender was elected. | The majority's map wins if its floor is the higher. We had thought that only the catalog could tell. |

**A wrong turn.** With the lineage kept, boxes that lost maps had drained were disowned, for their labels lack them. They now get the same excuse.
The first scripts of the first row passed without the fix: the box had served long enough for its witnesses to expose the disk. After `recover-map` the rule on notches tells it too.

**Not taken.** To rebuild every box that is out while the two others restart needs no evidence. But it would follow each power loss after which one box is late.

## What is left

All of this holds only for a restore without `ppool restore`, which [ends these cases](../histories.md). The second was reproduced, and the others are from reading.

- Floors come from the clock. If the restore's floor is not the higher, as when it undoes a `recover-map` or its mender's clock is behind, the cases of the table are as before.
- A box that was copied running is missed if it has turned at most one page since, or most of its notes are out of reach, and its map does not give it away.
- If the map is recovered straight after the restore, the abandoned future is like any lost map. Where the notch does not show it, its writes may come back, though none that was made since is lost.
- `trust-disk` on the abandoned disk itself lets it in.

**Cost.** Up to 60 bytes of the map for each box that has no active replica. They follow its end, so the format stays. One more check of the notes for a box that has missed a rise of the floor.
Such a box counts as old, though it is sound, if one of its witnesses has gone back, another has missed its notes, and the rest are out.

**Tests.** The model's `a_map_disowns_every_disk_of_another_history_and_no_right_one`, and `scenarios/abandoned.rs`.
