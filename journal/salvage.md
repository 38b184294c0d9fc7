# What a salvage keeps

**Problem.** Salvage kept the highest state that could be read, less the keys whose values were damaged. Seeds showed that this drops a key
whose last write was never committed, though two boxes still have the value before. Three patches followed, each for one more shape of that. The last compared two states,
and could still drop a key. Amid a split it could take an unborn child for the older state, and so bring a deleted key back from the parent.

| option | what it costs |
|---|---|
| Go back to the highest state that is whole. | It loses readable writes of other keys that were acknowledged. A replica that lags far behind empties the bucket. |
| The same, tag by tag. | The same within a tag. A state that lacks the tag counts as whole. |
| Go back key by key. | It tears a change of several keys, even one that was never committed, where nothing need be lost at all. |
| **Pass over a damaged state that was never committed. Otherwise go back key by key.** | A change of several keys is torn only if an acknowledged value of it is lost, and the operator is told which. |

The special cases came from one doubt: a quarantined replica that is empty may never have been written, or it may be a rebuilt one that knows nothing.
Only the first shows that a state was never committed. So a new replica that is quarantined while empty now keeps no readable head, and
salvage takes every head that it can read for a witness. The map's `birth` could not tell the two apart, for it has only 8 bits.

Amid a split the parent is one more place to look for a value. It never says which keys there are.

**What is left.** If a disk goes back unnoticed while another box is damaged, a committed state can pass for one that was not. The report
then names each key that goes back. The scripts are in `crates/sim/src/scenarios/salvage.rs`.
