# A backup is the difference between two cuts

## The problem

Nothing came out of a pool but a full export, so a bad deploy cost every sale since the last one. Boxes are passive and servers die, so there is no log of writes to ship.
The aim: with 1% of 10 million keys changed, a twentieth of an export's bytes and a fifth of its time, and the sale's p99 within twice its own.

## Choices

Unless a figure is given, the option that was not chosen was argued and not built.

| question | chosen | not chosen |
|---|---|---|
| How is a change found? | By reading all slots, and comparing each bucket's rank with a mark. Writes pay nothing for it. | A ring of changed buckets on each box: a verb for each frame, and a lost ring needs the survey anyway. An entry's version: it does not show a delete. |
| What is the unit? | The bucket. A later file replaces it whole, so a delete needs no name, and the backup keeps 16 bytes for each bucket. | The key: 16 bytes for each key on top, and its name to delete it by. It would save bytes only for tags with many keys. |
| Large collections? | Their nodes are copied as the hidden keys that they are. Nodes never change, so a difference has only the new ones, with no code for that. | Pieces, as in an export: a ledger of a gigabyte would be copied at each point. |
| How are 86,400 files restored? | From the newest back, with a bit for each bucket that has been met. One pass, no index, no temporary file. | From the oldest on, into the pool: it writes each hot key thousands of times, and shows mixed states for longer. |
| A new full backup? | Made from the files, by the same pass. | Reading the pool again: it would hold the only cut for as long as an export, and no point is made meanwhile. |
| After a restart? | The marks are stored with the buckets, and read back. That also checks the chain before anything is built on it. | A full backup at each start: a crash loop fills the disk. |

## What can hide a change

| | why it would | what is done |
|---|---|---|
| An intent | Its decision is in another bucket, so the key changes while its state does not. | No mark. |
| A kept entry | The state is newer than what the cut has seen. | A mark of the entries only. |
| A guard | A write from before the next cut may be on its way, and only a reader that lifts the guard makes it lose. | The same. No test shows this one: the first read must itself meet a guard that is newer than its own start. |
| A restore or a fork | Ranks repeat. | The mark covers the timeline. A second hash, of the entries, keeps a power loss from causing a full copy. |
| A doubling | Keys move with no write. | The partition is copied anew. One that doubles under the walk is read with its children, and gets no marks. |
| A pass that fails | It has changed the marks, and stored nothing. | Its buckets are listed until it is confirmed. |
| A fold, a twin | | Nothing: a fold keeps the rank, and a mark is only made of a committed state. |
| A large tag, expiry | | Nothing: a key leaves a bucket only by a write there. |

**The id of a cut has 27 random bits,** and what was kept for it stays until a write or the reaper comes by. That was enough for an export a day. At a cut a second, with ten minutes of them lingering,
an id would repeat about every three days, and old entries would pass for the new cut's. So one process now counts its cuts up from a random number.

## Speed

The export took a step for each bucket, and read 8,192 slots to use 128. It now reads a run's records in the step that has read its slots, and about twice as many slots as it last had use for.

The first difference verified three summaries for each bucket and asked the rules of agreement. With 4 million keys in 8 million buckets, on eight busy cores and without LTO, it took 1.9 s where the export took 3.6 to 5.3.
It now first compares the ranks that the three slots state, with no checksum: noise does not hit a known rank three times.

## Against the aims

A release build on a quiet machine with 32 cores of an AMD EPYC. The pool had three boxes in memory and 10 million keys of 100 bytes in 20 million buckets. It shared eight cores with the export or the backup.
Each run reached its time limit and left its pool behind, which may have slowed the second. A third, beside both, exported in 9 to 13 s and got no further.

| | first run | second run | aim |
|---|---|---|---|
| an export of 1,297 MiB, three times | 5.9, 6.6, 6.7 s | 5.3, 7.0, 7.7 s | 10 s: met |
| a full backup | 6.8 s | 6.7 s | |
| a difference with nothing changed | 0.8 s | 1.9 s | |
| with 1% changed: its bytes | 20.0 MiB, a 65th | the same | a twentieth: met |
| its time, and that over the median export | 1.4 s, 0.21 | 2.0 s, 0.29 | a fifth: **missed** |
| the sale at 100,000 calls a second: p99 of reads and writes | 1.4 and 2.3 ms | 1.3 and 2.3 ms | |
| beside `--every 1`, on eight other cores, with pages of 512 buckets and 8,192 slots | 5.8 and 10.6 ms | 4.4 and 7.9 ms | twice: **missed** |

A difference reads 1.9 GB of slots there, and waits a quarter of a second for its grace. Only a list of the changed buckets would remove the first.

For the p99, pages now have 64 buckets and 1,024 slots while others write. That was measured only once, and smaller: the dev profile, 1.5 million keys, 20,000 calls a second, and all on eight cores of a busy machine.
The p99 of reads and writes was 2.9 and 5.6 ms beside `--every 1`. Alone it was 2.4 and 4.3 ms before that, and 1.7 and 2.8 ms after. So the aim counts as missed until the full run is repeated.
