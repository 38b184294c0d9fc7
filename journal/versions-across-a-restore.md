# Versions and transactions across a restore

A restore puts all boxes back to an earlier copy, while servers and their clients may live on. What they remember is then no longer true.

## How it showed

All four were found by testers, with no fault but the restore.

| who remembered what | outcome |
|---|---|
| A gateway, the version of a watched seat | Bob's write after the restore got the same version, and Alice's `EXEC` took his seat. |
| A coordinator, the versions that it had read | The same, for a transaction that was paused before its first write. |
| A program, a version for `Condition::At` | The same, and also after an `import` into a new pool. |
| A coordinator, that its intents were in | The copy had its decision and lacked an intent. It committed, and 44 to 129 of 300 acknowledged transfers were applied by half. |

## The first answer, and a wrong claim

`WATCH` and transactions also kept what is random: the key's write id, its deadline, and the boot ids of its boxes. That took 100 bytes for each watched key, and a special case for a split, which changes write ids.
It did nothing for `Condition::At`, whose version is one `u64`. Nor did it cover what a transaction does after its intents.

This entry then said that no jump in the counts could work, since nobody knows how far the lost writes had counted, and a second restore would make the same jump. That overlooked the clock, which `salvage` already used.

## The floor

A version is `(floor + seq) * 256 + position`. The floor is in the map, for each partition, and is the time in milliseconds times 4,096. [`floor.rs`](../crates/protocol/src/floor.rs) has the argument. The first answer is deleted.

| choice | the other way, and why not |
|---|---|
| The floor is added to the seq | Letting the seq itself jump. It would then fit neither a folded head (21 bits) nor a summary (43), so every empty bucket would need a record, and every step one more read. A state's seq would also no longer be its base's plus one. |
| One floor for a partition | An offset in each state, so that a version is the greater of the floor and the last one plus one. That has no limit on the lost writes. But neither a summary nor a folded head has room for it. |
| It rises in the map that leaves fewer than two replicas active | Rising when all three have restarted: two restored boxes may serve without the third. Rising at every restart: each would fail the `WATCH`es of absent keys, and floors would lie closer together. Rising a little later: calls would be served first. |
| The mender's wall clock | The pool's time. It is not known yet when the first map of a term is made, for the boxes are closed. |
| With a clock that is behind the floor, or past 2109, a random leap of 2^32 to 2^37 | A fixed leap, which two restores of one copy would both make. |
| `recover-map` adds fifty days | The clock alone. That was built first, and the audit caught it: a forgotten map had gone by a clock that was an hour ahead, so versions fell with no restore at all. |
| A clock | A write id in the version, which would no longer be a `u64`. Random bits in it: too few were free, and versions must rise. |

**What it costs.** A slot tells the version of its key only if the state was made on the present floor. So after a power loss, a conditional write reads the record until the bucket has been written once, and a watermark of such
a bucket goes by its seq alone. A header has one more bit, since it cannot tell by itself whether its key was written last. Versions are about 2^61, which a double does not hold.

**What is left.** A new floor is below a lost version if the clock is behind, or if one bucket has lost more than four million writes for each second since the floor last rose, or if the copy is from before a `salvage` of that bucket or a recent `recover-map`.
Versions then do not rise across the restore. One repeats only if the key's later writes also count through that very number. With a wrong clock, the chance is about the bucket's count of writes in 2^37.

If all boxes go back with their memory, and nothing notices, no floor rises. The first answer caught that for a present key. It is two disks that go back at once, which no promise covers.
Every byte of every box is then as in a history without the lost writes. So a new server gives their versions again, unless a version has a clock or random bits of its own, for which it has no room.
`no_version_repeats_when_all_boxes_go_back_with_their_memory` shows it, and is expected to fail.

## The timeline

The tester proposed one check, before the commit. But every step of a transaction rests on an earlier one:

- A coordinator that has committed applies the other intents. The copy may have its decision still pending, and the anchor is then aborted.
- It removes the decision once all have applied. The copy may have an intent left, which is then discarded.
- Whoever meets an intent acts on a decision that it has read before.
- A snapshot looks twice at each key. A restore can make a key that had changed look unchanged.

So the check is in the one function through which all those calls go. A map has a random number that changes with any floor, and a call fails, unrun, under another number than its errand began with.
The cost is one more attempt for a transaction that is under way when two boxes of some partition restart.

**Tests.** `scenarios/restores.rs` makes the copy after each write of a transaction, and puts it back after each later one. `tests/pool/restore.rs` has the watches and `Condition::At` on real processes.
