# Bug: puts got `OOM` beside a box that had died amid a doubling

**Found by** an independent test of [the fix that keeps a key's third copy](a-last-replica-hides-keys.md), which had caused it.

**How it showed.** One of three boxes was killed amid a doubling, at 40% full. Puts then failed at 75%, for as long as that box was out.

**Cause.** A parent keeps the keys that have moved while a replica lacks its child, unless room is short. But that was asked only during the split. If room ran short afterwards, nobody asked again.

**Fix.** While a doubling waits, the leader watches the room on its boxes. Once the last sweep and the free list both leave less than an eighth of a box for puts, it makes the parents there shed.
Each first needs the same proof as in a split, that its child is born. The free list alone would not do: garbage can empty it in a pool that has room for the third copies.

**Not taken.** To split each bucket again would also shed. But it reads every value that has moved, and writes parents that have nothing to drop.

**Cost.** One word of each box in each round, while a doubling waits. Then one walk of the partition's buckets in each generation, which the operator's cap does not slow.
The value that stays is not copied into the new record, so its gets take another round trip until it is written.

**What is left.** The keys that were shed have two copies, until the box is back and has caught up. Puts that fill the last eighth faster than the walk frees room can get `OOM` meanwhile.

[A rule for each replica](../a-replica-sheds-only-behind-its-child.md) has since replaced this fix.

**Test.** `a_doubling_that_waits_for_a_box_gives_its_room_to_puts`. Without the fix, its puts fail at 71%.
