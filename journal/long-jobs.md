# Long jobs in bulk

*Superseded by [copying and checking in bulk](copying-in-bulk.md).*

## What today's code has of this

The entry below was written for d7466306, and its figures are from there. Its threads for `export`, `import` and `upgrade`, its giving way and `--resume` were taken. The rest was not:

- **The shortcut that reads many records in one step** was built on another agreement. Here a read may have to heed a commit note or end a view, so it needs an argument of its own.
- The 1,024 grains. Merged marks and the warning came later, with `init --prepare`.

Three things were added on the way:

- **The cut is confirmed by the newest map that any reader has.** One server both read and kept the notices, so it knew each box that it had read from. Readers of their own may learn of a move first.
- **A signal ends the export through the cut's owner,** which takes its notices back.
- **A snapshot's strings have a bound apart from its collections,** so a huge string is still left out unread.

## The problem

Scaled up from 10 million keys to 2 billion, the default meta fell behind after four hours of peak, an export took 10 hours, and an import 16. Each job took a step
for each key, on one thread, with fixed memory.

## Collection

A scan kept 16.8 million marks, so a box of 250 million records was read 15 times for one sweep, and one thread did that for all boxes.

| marks | memory for a box of 1.5 TB with records of 1.6 KB (computed) | |
|---|---|---|
| one for each record | 2 GB at 27% full, 6 GB at 80% | as it was |
| a bit for each 8 bytes | 23 GB | not built; it wins only for records under 128 bytes |
| neighbours merged | 1.5 GB at 27%, and never over 1.9 GB | chosen |

Vectors keep up to half as much again in reserve. The limit stays, as half of the machine's memory: a meta that is killed for its size sweeps nothing.
With one scan, the holes of a whole box are made in one go, which would stop the heartbeat for seconds. So that loop pauses for a round trip now and then.

The warning compares the writes during one sweep with the room. The share of time that meta is busy would not do: a box that is nearly full is swept all the time, even with no writes.

A segment of 8 MiB listed 2,047 holes, and records of 200 bytes leave 7,900 at 75% full (computed). Every size of segment lists one for each KiB, which costs the largest 0.6% more of a box.

Collection at 2 GB/s and 80% full has not been measured.

## Reading

A page read 8,192 slots from each replica, however few keys it wanted, and then took a step for each bucket, which read the slots again.

- **A page reads as many slots as the last few pages suggest.** In the simulator a scan in pages of ten takes 4,189 bytes for each key without this, and under 1,000 with it.
  On real processes with 500,000 keys a gateway received 730 bytes for each key, where it had been 41 KB.
- **The same step reads the records,** and for a scan only their headers and keys. A bucket that is not plain is left to the old path, so the shortcut knows nothing of mending.
- **Partitions go to threads.**

The last two were not timed apart. `DBSIZE` has no threads, so its factor of three is that of the first two.

A mistake: the shortcut dropped all entries but keys before it asked whether a transaction had any. A scan then listed half of a delete, which an older script caught.

An export's file is unchanged, with one running checksum. Threads encode their pages, and only sum and write them in turn.

## Figures

`scripts/bench-long-jobs`, on 32 cores of an AMD EPYC that did nothing else, with `up`'s three boxes on tmpfs, and keys of 24 + 64 bytes. Release builds of 0f18815 and of this change took turns.
Seconds for each run, and then the command's and the nodes' microseconds, and the bytes on loopback, for each key in the median run. The last two include the mender's patrols.

| | before, 1 million | after, 1 million | after, 10 million |
|---|---|---|---|
| `SCAN`, 20,000 keys | 4.2, 4.0, 4.7; 775 µs, 66 KB | 1.3, 1.1, 1.1; 246 µs, 5.9 KB | 1.4, 0.9, 1.1; 238 µs, 6.0 KB |
| `DBSIZE` | 7.1, 7.9, 8.0; 28 µs, 2.0 KB | 2.5, 2.4, 2.3; 9 µs, 0.55 KB | 28.5, 22.0, 23.7; 9 µs, 0.6 KB |
| `export` | 19.2, 19.4, 19.0; 17 + 42 µs, 4.8 KB | 1.4, 2.7, 2.7; 4 + 11 µs, 0.9 KB | 19.8, 5.8, 6.5; 3 + 3 µs, 0.46 KB |
| `check` | 5.9, 5.7, 5.6; 6 + 12 µs, 1.4 KB | 2.0, 2.6, 1.5; 5 + 9 µs, 1.7 KB | 22.4, 20.6, 20.5; 5 + 10 µs, 1.7 KB |
| `import` | 19.1, 19.4, 20.1; 19 + 52 µs, 3.9 KB | 2.6, 2.4, 2.4; 23 + 11 µs, 2.1 KB | 25.4, 24.7, 27.3; 25 + 14 µs, 2.6 KB |
| `upgrade` | that release has none | 5.2, 5.3, 5.3 | not run |

Before, at 10 million, only `SCAN` (4.8 s) and `check` (63.8 s) were run, once. Three further runs at 10 million were cut off by a limit of 105 s for all jobs together, and left no figures. 100 million was not run.

- The slow exports have the pace of one that gives way. Probably the mender was still writing after the load. That was not traced.
- `check` gains by its threads, and hardly by the shortcut. It also scans each box, and may wait for two sweeps. Its parts were not timed apart.
- `import` is still a put for each key, and is eight times as fast on twelve threads. A write of a whole run in one step was not built.
- `DBSIZE` reads one page at a time. At this rate 2 billion keys take 80 minutes, unless a cluster's gateways share them.

## Giving way

`export` and `check` watch the word that says that a box has been written. While it changes they rest for half of the time, and an export takes a quarter of its page.
With 1 million keys, and exports again and again beside about 160,000 calls a second, 15% of them puts:

| | p99 of gets / puts, in ms | an export, in s |
|---|---|---|
| no export | 2.2 / 3.5, 2.4 / 3.8, 2.1 / 3.1 | |
| giving way | 2.0 / 3.8, 2.5 / 4.7, 1.8 / 3.9 | 1.9 to 2.9 |
| at full depth | 2.7 / 4.9, 3.0 / 5.2, 2.4 / 4.3 | 0.6 to 1.5 |

Beside 160,000 puts a second, half of the peak, exports ended in 2.5 to 3.2 s, and no call failed. But the p99 was 104 to 228 ms, and that load was not run without an export.
The calls beside `check` and `import` were not measured. An import cannot tell others' writes from its own, so it does not give way.

## Resuming

An export's cut dies with it, so it cannot be resumed. An upgrade begins anew, for the old pool may have served meanwhile. An import's checkpoint is a file, since a key in the pool would show in
listings. It counts only with `--resume`: a second import may be meant to put back keys that have changed.

## Limits

128 cards were read whole at each beat. With 1,024 that would be 1.7 GB/s from each of three boxes (computed). So each card has a word that beats, and a card is read only when that says
that it has changed: 55 MB/s. At first each box listed another 1,024 of 1,027 gateways, and none knew that it was one too many. So the first box decides.
A thousand gateways have run only in the simulator, as rosters on one server.

Shares of 1,024 grains would have cost cursors two bits, which a pool of 2 billion keys needs. So only shares of one or two grains may have an odd end.

A combiner reads a word for each lease in each round. So only the first 2,048 leases have posts, and servers try those first.
