# The collections' tree

**Problem.** A sorted set of ten million members must change by one swap of one value, as a string does, and still answer ranks. Boxes run no code,
and any server may die halfway through anything.

**Chosen:** a counted, copy-on-write tree with a buffer in each inner node. Commands change only the root, and jobs move
its changes into nodes. The store has no collections, so nothing used the tree, and it was deleted. Commit a151d91d has it in `crates/tree`.

## Figures

`cargo run --release -p ppool-tree --example sorted_set -- MEMBERS BATCH LEAF_KIB BUFFER_KIB`. Members are random, of 8 to 40 bytes. Each is two keys,
so an add is two inserts, a rank is a get and a rank, and a pop is a select and two removals. One thread makes the calls and runs the jobs, with all nodes cached and no I/O.
After each batch the root is encoded and decoded, and a job runs. Adds are those of the last tenth. Bytes are those of nodes, for one replica, without the root's.

Rates are thousands for a second of processor time, on a 32-core virtual machine with a load average of 50 to 80. They swing by 40% between runs, and the bytes by 4%.
Unless a row says otherwise it is one run, with batches of 800, leaves of 16 KiB and buffers of 30 KiB.

| members | | adds | ranks | pops | bytes for an add | for a pop |
|---|---|---|---|---|---|---|
| 2M | three runs | 41, 32, 39 | 81, 56, 64 | 57, 54, 48 | 1,065 to 1,111 | 526 to 537 |
| 10M | | 27 | 44 | 40 | 1,379 | 632 |
| 2M | batches of 8,000 | 32 | 67 | 42 | 760 | 306 |
| 2M | leaves of 4 KiB | 38 | 61 | 52 | 1,061 | 498 |
| 2M | buffers of 120 KiB | 32 | 58 | 49 | 1,052 | 586 |
| 2M | batches of 50 | 29 | 58 | 38 | 1,765 | 1,224 |
| 200,000 | | 76 | 151 | 82 | 723 | 365 |
| 200,000 | no buffers | 16 | 175 | 28 | 13,711 | 6,667 |

Two million members take 145 MiB in the store and 210 MiB in a cache, and ten million take 725 and 1,054. Jobs take a third of an add's time.

- **Buffers stay.** Without them an add writes 19 times the bytes, in a small set already. That run at two million was stopped unfinished after three minutes.
- **The sizes hardly matter.** Smaller leaves or larger buffers save no more bytes than runs differ by. The first makes 2.4 times the nodes, and the second makes each job rewrite a larger top.
- **The batch matters,** since each job rewrites the top's buffer.
- **A search waits for memory.** At first each node had a plain binary search, and two runs at 2M gave 25 and 22 thousand adds, 26 and 28 ranks, 27 and 33 pops.
  The guess was that other processes took the core, but the process had 98% of it. The profile had half of the time in searches and `memcmp`, and 50,000 members ran four times as fast.
  A node keeps the prefixes of its children and of every 16th key side by side, and scans those first. That alone gives the figures above.
  The search by rank does not use them. What these rates are on a quiet machine has not been measured.

## Choices that were argued, not measured

- **A sealed layer, and no sequence numbers in the tail.** With numbers, an install drops the entries up to the job's. But a key that is written again during the job has
  a weight relative to the old tree, which the install would have to mend. Instead a job seals the whole tail, and new writes weigh themselves against tree and sealed layer
  together, whose sum an install does not change. After a job is struck out, the next takes the same layer, so there are never more than two.
- **One job at a time.** Two would both replace the top.
- **A trim is an interval with its two ranks,** and not a floor and a ceiling. A floor cannot take a push below it after a trim, nor trim one index of several.
  An interval serves lists, streams and ranges of scores alike, and its job drops leaves unread unless they have large values.
- **Ranges go by rank.** Bounds become ranks first, so an offset and a limit are arithmetic, and a miss knows how much to fetch.
- **A miss remembers its goal.** A child's id is only in its parent, so no miss can name a whole path. The caller follows the goal down without running the command again.
- **Removals go down early** once they take half of a child's keys. Otherwise 30 KiB of short removals could keep thousands of large values alive.
- **The index of a run is built when it is validated,** and is not stored. It takes 16 bytes for each entry in memory, and none on the boxes.

## What the tests found

The test that damages each byte of each node found a tree that the checker passed, and that did not read back as a sound map. The checker merged layers as a job does, so a removal cancelled
the insert below it, and that insert's claim that no lower layer had the key was never tested. The checker carries claims down, and none cancels another.

Six bugs were planted once, and each failed a test: a listed job's nodes called dead, an install by a job that was struck out, a live large value called dead,
a replaced value left off the list, no joins, and no early removals.
