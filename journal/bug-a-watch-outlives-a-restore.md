# A `WATCH` that outlived a restore missed a later write

**How it showed.** A tester of the operator's tools found it, with no fault. The boxes were copied, a seat was set to `free`, and Alice watched it. All boxes were put back as the guide says, while her gateway kept running.
Bob then took the seat, and Alice's `EXEC` took it again.

**Cause.** A gateway kept only the key's version, which is its bucket's count of writes. A restore sets that count back, so Bob's write got the version that Alice had watched.
[The earlier fix](bug-server-outlives-a-restore.md) had seen to the cache alone. A new deadline was missed in the same way, and so was an absent key that came and went.

**Fix.** A `WATCH` also keeps what is random, and so does not repeat ([`watched.rs`](../crates/client/src/update/watched.rs)). For a present key that is its write id, with its deadline.
An absent key has none, so there two of the partition's three boxes must still be in the map under the same boots. All of it comes from the step that reads the key, so a gateway need not have noticed the restore. Nothing on the boxes has changed.

**Tests.** `a_watch_that_outlives_a_restore…` and `a_watch_on_a_gateway_that_sleeps_through_a_restore…` in `tests/pool/restore.rs`, each with all three kinds of change. Two more there show that a doubling or a restart alone fails no `WATCH` of a present key.

**Cost.** `EXEC` says nil for an absent key if two of its boxes have restarted or been replaced since `WATCH`. It may for a present key if the index has doubled as well. A watched key takes 100 bytes more.

**Not chosen.** The write id alone: a split copies some values under a new one, which would fail watches with no fault. So a new write id is forgiven if a doubling has come between, and two boxes have run throughout.
Spoiling all watches when a gateway finds a restore: a paused one may never find it. Spoiling them with each new lease, as for the cache: every broken connection would fail them.

**What it rests on.** A box that is put back gets a new boot id, also while it runs ([`origin.rs`](../crates/membox/src/origin.rs)). If all boxes go back with their memory and none can tell, only the write ids show it.
An absent key that has come and gone may then be missed, and so may a write beside a doubling.

## A transaction that was under way

Another tester then paused a gateway between a transaction's read and its first write, and restored the boxes within its deadline. It compared bare versions too, and overwrote Bob's seat.
It now reads a tag again unless two of its boxes have also run throughout. Test: `a_transaction_that_outlives_a_restore_notices_what_was_written_since`. That costs one more run of a transaction during which two boxes restart.

## What is left: the library's versions

`Condition::At` has the same hole, for as long as a program keeps a version. So has a pool that was made by `import`. `a_version_from_before_a_restore_holds_for_no_later_write` is expected to fail.

No fix exists while a `Version` is its bucket's count. Start the pool twice from one copy, and make one write each time. Nothing on the boxes tells the second start from the first, so both writes get the same number.
A caller who brings that number to the second run cannot be told from one who has read it there, and that one must win. So a version needs something random in it, or a clock. These ways were weighed, and none was built:

| way | why not |
|---|---|
| The write id as a second field of `Version` | Programs store and pass on versions as one `u64`, and would break or lose it. A split changes write ids, so conditions would fail with no fault unless the format kept the first. A conditional put would have to read the record, where the slot now does. |
| Random bits within the 64 | The count takes 51 and absence one. The other 12 would miss one write in 4,096, and void every version that is kept now. |
| A jump in every count at a restore, as `salvage` makes for one bucket | Nobody knows how far the lost writes had counted, and a second restore would make the same jump. Nor can the pool always tell a restore from a power loss. |

The first would work, with a new format and a new interface. Until then a program drops its versions at a restore, or compares a random token of its own in an `update`.
