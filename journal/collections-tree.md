# The collections' tree

All figures here were measured at commit d7466306, or on the way to it. That commit has another agreement and another gateway, and none has been measured again.

**Problem.** A sorted set of ten million members must change by one swap of one value, as a string does, and still answer ranks. Boxes run no code,
and any server may die halfway through anything.

**Chosen:** a counted, copy-on-write tree with a buffer in each inner node ([`crates/tree`](../crates/tree/src/lib.rs)). Commands change only the root, and jobs move
its changes into nodes.

## The shape

These figures are of the first version, before [the work on its speed](#speed). Members are random, of 8 to 40 bytes. Each is two keys,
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

## The types

[`crates/types`](../crates/types/src/lib.rs) lays each type out as keys. These choices were argued, not measured.

- **A small hash stays flat.** The tree orders fields by their hashes, and Redis lists a small hash in the order in which its fields came. A number beside each value could restore that order.
  But the flat form has it already, and with it every stored hash and every old export opens without a conversion.
- **A member's hash has no seed.** So an export or a copy carries keys as they are, and a cursor outlives both. Members that are made to collide cost only a longer page.
- **A list's position is a whole number, and a fraction only after `LINSERT`.** To halve the gap would add a bit for each insert beside one pivot. So a position with only one neighbour in its
  last digit steps 2^32 away from it. Only inserts that alternate between the sides of one gap make keys grow, by two bits each.
- **A set's member has at most 16 KiB.** So had a sorted set's, [which lost jobs](long-members.md).
- **To remove a range of a sorted set** takes one trim, and one entry for each member in the other index. That ends at the root's 1 MiB, or about 60,000 members.
  If less than a third stays, the call trims everything and puts that back. Between the two it is refused. To lift that, the call would have to run a job itself, as would a large `…STORE`.

## Speed

`cargo run --release -p ppool-types --example rates -- MEMBERS BATCH LEAF_KIB BUFFER_KIB`, here built without link-time optimisation. The load average was 13 to 160, and one binary's rate swung threefold
between runs. What worked was to run two binaries **at once on one core,** and compare their processor times: ratios of adds then repeat within a few percent. The first three rows were not taken so.

| change | thousands a second, or gain | |
|---|---|---|
| Writes that are told whether their key is there. A score takes one descent instead of two or three, and a push none. | 104 adds, 159 ranks, 176 pops at 2M | Ranks did not change, yet ran twice as fast as in the table above. So much of that table was the machine's load. |
| A walk compares prefixes, and decodes only the entry that it returns. Short numbers have a fast path. | ranges of 100: 22 to 34, and 42 to 88 in a list | one run each |
| A pop goes down by the key of the last trim, and not by counts. | pops: 132 and 176 to 263 and 278 | two runs each |
| Copies of a root share its sealed layer, and have room to grow. | adds +6%, pushes +4 to 24%, a list's pops −3 to −12% | A gateway copies and encodes the root for each pipeline. |
| The tail's bytes stay in order, so its encoding is one copy. | adds +8 to 12%, pushes 0 to +56% | It also ended the collection of the tail's dead bytes. |
| An inner node has a Bloom filter of its buffer, in memory only. | adds +8 to 10%, ranks −6 to +20% | four pairs |
| *Dropped:* scan the 16 slots between two guides. | adds −2%, ranks +4% | |
| *Dropped:* a guide for every 8 keys. | none | |

Through a gateway with one thread, in turn with Valkey 9.1 (one copy, no persistence), by `valkey-benchmark -c 50 -P 16`. The whole pool and the load shared four cores with other work, at a load average of 70 to 160.
That costs a chain of five processes more than it costs one. The build lacked the filter. Three pairs each:

| | thousands a second | Valkey | ratio | aim | gateway's µs a call | Valkey's |
|---|---|---|---|---|---|---|
| ZADD into 2M | 7 to 16 | 47 to 105 | 0.14 to 0.16 | 0.5 | 39 to 67 | 8 to 13 |
| ZRANK | 20 to 39 | 120 to 149 | 0.17 to 0.27 | 0.8 | 14 to 19 | 4 to 5 |
| ZPOPMIN | 12 to 26 | 90 to 225 | 0.11 to 0.13 | 0.4 | 27 to 38 | 3 to 5 |
| LPUSH | 24 to 46 | 183 to 356 | 0.13 to 0.17 | 0.5 | 12 to 18 | 2 |
| RPOP | 24 to 73 | 157 to 250 | 0.15 to 0.29 | 0.4 | 10 to 17 | 2 |

**Every aim is missed there.** No quiet machine has been tried, nor ten million members. The profile has no single cause. The tree's own code is 12% of the gateway's time for ZPOPMIN and 20% for ZADD, and the jobs' thread
is about 30%. An `LLEN`, which reads no node, took 5.7 µs, and an `HSET` of a hash with one field 8.1. So the next gains are in what a gateway spends on any update of a hot key. For ZRANK, searches and the cache's
lookups are 45%, and they wait for memory. A node is five allocations, and might be one.

**Stalls.** A draw of 50,000 from a million members held the gateway's thread for 0.9 to 1.2 s, since each took a search by rank. It sorts its ranks, and walks over gaps of up to 100.
To list 400,000 elements held the thread for 84 ms, and 300,000 members with scores for 120. Such a command only keeps the nodes of its range, and the connection makes the reply page by page.
A second thread would have needed a way to fetch nodes, and a retry for those that are freed meanwhile. Beside an `LRANGE` of 300,000, the slowest `PING` took 68, 27 and 27 ms. Beside `SORT_RO … BY nosort`, which makes the
same reply at once, it took 349, 69 and 58. The load average was 75, and how much of the 27 ms is that was not measured. A test counts what is made for each write.

### A second look at the gateway

The whole pool, Valkey and the load shared three cores with other work, at a load average of 70 to 120. Sets had 300,000 members. Builds, or one build with a change switched off, ran at once in separate pools.
The figures are the gateway's µs a call, without the change and with it. Pools with the same code on the path differed by up to 30%, so only a large gain could show.

| change | | |
|---|---|---|
| A fold shares its commands with its update. The first clone of a word allocates. | LPUSH 14.3 to 11.3, 13.8 to 11.1; RPOP 10.6 to 10.4, 19.4 to 13.4; XADD 20.2 to 16.5, 20.2 to 21.8 | The profile had a tenth there. |
| *Dropped:* a fold ends after one command if it has to wait for a job. | ZADD 83 to 75, 78 to 82, 85 to 75 | The guess was that each add ran three times. It deserves a quiet machine. |
| *Dropped:* a node keeps weak pointers to its cached children. | ZRANK 21 to 14, 24 to 22, 17 to 20; ZADD 55 to 82, 59 to 75 | The cache's lookups were 16% of a rank. |
| *Dropped:* a delivery finds its entries by key, and not by counts. | XREADGROUP 42 to 41, 36 to 32, 54 to 55 | |
| *Dropped:* headers and a trim's bounds without allocations, and one move less in encoding a root. | LPUSH 17.9 to 14.3, 13.6 to 13.8; RPOP 12.1 to 10.6, 15.9 to 19.4 | with the three above |

With all five, in turn with Valkey, two runs each:

| | thousands a second | Valkey | ratio | aim |
|---|---|---|---|---|
| ZADD | 5, 5 | 34, 22 | 0.15, 0.23 | 0.5 |
| ZRANK | 14, 25 | 51, 98 | 0.27, 0.26 | 0.8 |
| ZPOPMIN | 15, 11 | 58, 99 | 0.26, 0.11 | 0.4 |
| LPUSH | 19, 24 | 62, 75 | 0.31, 0.32 | 0.5 |
| RPOP | 22, 14 | 106, 72 | 0.21, 0.19 | 0.4 |
| XADD | 24, 18 | 121, 62 | 0.20, 0.29 | 0.5 |
| XREADGROUP, one entry | 8, 8 | 28, 56 | 0.29, 0.14 | 0.4 |

**Every aim is still missed.** The gateway is only about half of the pool's processor time. Of its own, jobs take 12 to 31% when it writes, and the allocator up to 15%. Each call of a step copies the root's tail and encodes the
whole root, where once for each step would do. An insert into the tail moves all that follows it. Neither has been changed.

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

Random commands found no difference from Valkey that was a fault of the types. They found three where Valkey 9.1 departs from Redis's documents or from Redis 7.2, which the test avoids: `LSET` takes an index near 2^63,
a negative offset of `LIMIT` can list members, and `SORT` refuses an empty string as a number.
