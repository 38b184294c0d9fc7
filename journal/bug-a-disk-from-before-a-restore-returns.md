# Bug: one disk from before a restore undid the writes after it

**Found by** an independent test of the operator's tools.

**How it showed.** A pool was restored, and all keys were written anew. One box then started on the disk that it had before, and 500 of 500 gets answered with what the restore had given up.
A box that had been added after the copy did the same with no fault at all: the election took its map, and 395 of 600 transfers were torn.

**Cause.** Nobody tells the pool of a restore, so it goes on from lower notches, terms and generations. The abandoned disk is the newest by every count.

**Fix.** Boot ids are random, and a box is opened only under a boot that an agreed map has let in. So a disk counts only if the map knows the boot under which it was last opened ([`lineage.rs`](../crates/protocol/src/lineage.rs)).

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

The mender now erases such notes on a disowned disk. An election passes over a map that disowns a majority which has not restarted since it was labelled ([`disowned.rs`](../crates/mender/src/disowned.rs)). The disk is then formatted like any old one.

## What is left

- If most boxes restart just as that disk returns, each map disowns the other's disks, and no mender is elected until that box is stopped. The disks alone cannot tell which history is wanted: a restore that has missed two boxes of three looks the same.
  The catalog could, which was not built. `a_mender_is_elected_though_a_disk_from_before_a_restore_returns_amid_a_power_loss` is expected to fail.
- The rule needs a restart between the copy and the restore, or a box that has been let in since. So it misses a copy of running boxes, if that box is also down from the restore until it returns.
- `recover-map` forgets the boots of the boxes that are out, for lost maps may have let in any. It then takes any disk of theirs.

**Cost.** Up to 50 bytes of the map for each box that has no active replica. No verb, unless a disk is disowned.

**Tests.** The model's `a_map_disowns_every_disk_of_another_history_and_no_right_one`, and `scenarios/abandoned.rs`.
