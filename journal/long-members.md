# Long members of a sorted set

**Problem.** Sidekiq keeps a waiting job in a list, and one that is to be retried as a member of a sorted set. At d7466306 a list took 992 KiB and a sorted set 16 KiB. So a job of 20 KB was accepted,
and was gone after its first failure. A run of Sidekiq against that commit showed it three times in three. The limit came from the tree: a member was in two of its keys.

The options were argued, not measured.

| option | why not |
|---|---|
| Longer keys in the tree | An inner node has up to 16 separators and a buffer, and must fit in 1 MiB. So keys end near 50 KiB, and a member would still be stored twice. |
| A prefix and a digest as the key | Members with one score and one prefix would be in the order of their digests. A batch of jobs that are due together, and differ in an id at their end, is just that. |
| The same, but refuse the second such member | It loses the same jobs, only more rarely. |
| The same, and sort each such group when it is read | A rank would read the whole group. |
| **A prefix and a position, with the rest as the value** | Chosen. |

A member above 512 bytes is long. Its place among those with the same score and beginning is found by a binary search of their values, and it gets a position between its neighbours', as an element of a list does.
Nearly always there are none, and the search is one more descent. So the order is exact, and a member is stored once. [`keys.rs`](../crates/types/src/sorted_set/keys.rs) has the bytes.

- **512 bytes,** because the index by member needs the whole other key as its value, and a value above 1 KiB gets a node of its own.
- **The index by member has SHA-256.** A collision would make two members one, and clients choose the bytes. The four bytes before it are the complement of what a short member with those 32 bytes would have, so no short member passes for a long one.
- **Sets and hashes keep 16 KiB.** The queue libraries that were looked at put names and ids there, and no payloads. That is from memory of their layouts, and was not run.
- **To remove a range reads its long members,** for their digests. A digest in the key by score would spare that, but could not follow a position of variable length without breaking the order.
