# A replica sheds only behind its own child

**The problem.** `salvage --lost` could drop keys that had had three copies. [The first fix](bugs/a-last-replica-hides-keys.md) let a parent shed only once every replica had the child.
Beside a dead box the keys then took their room twice, so [a second](bugs/a-waiting-doubling-fills-the-boxes.md) shed all the same when room was short, and the hole was open again.

**The choice.** The rule was about the bucket, but the copy belongs to one replica. So the parent sheds as soon as the child is committed, and each replica is asked for itself: `Heard::may_shed_on`.
A swap that would take moving keys from a replica first reads that replica's child. If that lags, the step raises it, and if that fails the replica lags in both.
All swaps that change a sound replica's state pass through `Step::prepare`, so the rule is asked in one place. `is_spread`, the exception for a short box, and the leader's watch over the room are gone.

**Not taken.**

| option | why not |
|---|---|
| Only refuse the swap. | With another box out, that replica is needed, and the parent's own keys would close until the scrub came by. |
| Demand that the child is born. | A large bucket sheds in rounds, before the birth. And a replica that lags may hold a key that was deleted before the doubling, which no child will ever get. |
| A flag in the parent's state that it has shed. | It would have to be cleared for the next doubling, and an empty state has no room for it. The replica's own record says what it would lose. |
| Refuse while the child is damaged. | A lost child would stop the parent's catching up, and a salvage waits for that. |

**Cost.** A split reads the child's three slots once more, in one round trip. Amid a doubling a write of a parent reads the records that it replaces, and catching up takes a lagging parent's child first.
A replica that has missed a split needs room for the child before it can free the parent's copy.

**What is left.** A replica that was filled after a split has never had the keys in the parent. Like any that lags, it may lack the child until the scrub or the end of the doubling.

**Tests.** The model of growth has a replica that lags. `scenarios/third_copies.rs` has scripts, and an audit watches every swap of the search.
