# Gets in a crowd

## The problem

With 400 servers on separate machines the sale got 0.14 to 0.44 of the bare verbs, and gets of the hottest keys failed with no fault.
That repeats on one machine: `onsale-holds` with 64 servers of 128 calls in flight, on 12 boxes behind links capped at 12.5 MB/s, with round trips of 20 ms.
The bare verbs do 62 thousand calls a second there, and read 1.5 KB for each. 815b8476 does 0.23 to 0.28 of that, reads 5 KB, and fails a tenth of its calls.

Counting each link's bytes by purpose showed three causes on the side of gets. [One was a bug](bugs/distant-gets-wait-for-no-author.md): no quick get waited for a write under way.
Gets in steps shared nothing. And each get read the bucket's log of posts, which has about a receipt of 32 bytes for each server.

## What was built

| | rule | why answers stay right |
|---|---|---|
| watching | A quick call keeps 48 round trips, or half of its time, before the *call's* deadline. A get gives an author six idle looks, not two. | `Heard::followed` still decides. |
| shared steps | One get of a key takes its own steps. Those that come meanwhile wait for the next get that a task makes for them all. | That begins after each of them, and ends before any. |
| held reads | In a bucket with a log, gets share reads of records that have left already, and the cache keeps a state at once. | Each get has made its own look, and within an era what a head leads to stays the same. |
| excerpts | A writer repeats a header without its long log, at the end of the record's room. A get reads that and the record's first 64 bytes. | The excerpt has a checksum, which also covers the header's fixed part and the header's own checksum. |
| stand-ins | A get takes its value from a replica whose last reply was quicker. The share that moves grows with the difference. | The believed replica's header is still read under a checksum, and must show the same rank and author. |
| one table | A check of the clock joins one that is about to leave for any of the bucket's boxes. | It still follows the look. |
| stretched rounds | From 12 boxes on, a group's round may last two round trips, and not only 400 µs. | It only says when frames leave. |

## What each gains by itself

Each was switched off in turn, beside the writers' cures of the same day. The switches and the counting are in commit 50f0fbdb.
The first columns are three runs of 4 s on a quiet machine, in the shape above. The last is one seed of `ppool-sim stampede --servers 400 --depth 64 --boxes 24 --link 25 --seconds 2`, which has no rounds.

| | thousands a second | failed calls | KB read a call | 400 simulated servers, thousands |
|---|---|---|---|---|
| all | 65.3, 64.9, 63.7 | 1, 0, 0 | 2.0 | 176 |
| no watching beyond 10 ms | 55.3, 55.2, 55.5 | 0, 0, 0 | 2.4 | |
| no excerpts | 58.2, 59.9, 59.8 | 3, 0, 3 | 2.1 to 2.2 | |
| no stretched rounds | 62.5, 62.4, 60.8 | 1, 1, 0 | 2.1 | |
| a table from each box | 60.1, 64.0, 61.9 | 308, 0, 8 | 2.1 to 2.2 | |
| no held reads | 64.4, 64.7, 64.2 | 1, 0, 1 | 2.0 to 2.1 | 171 |
| no stand-ins | **65.4, 66.3, 65.5** | 6, 3, 0 | 2.0 | 150 |
| no shared steps, and two idle looks | **65.4, 66.0, 65.3** | 0, 0, 0 | 2.0 | 159, with 4,731 failed gets against 791 |

- **Stand-ins cost 1 to 2% where the links are even,** since noise moves a sixth of the reads, and each reads a second header. They gained 17% where 400 servers leave little to share. That shape tips over by chance, and is one seed: a variant that moves fewer reads did 136.
- **Shared steps and the longer patience gain nothing in a healthy pool:** one get in 300 needs a step, or fewer. They bound what a crowd costs once boxes are suspect. Without watching, the same pool now does 55 thousand, where 815b8476 did 16.
- **Held reads gain 0 to 3%,** and the one simulated run without them had no failed get. A crowd on one key reads each state once in place of once a frame, but the sale has few such keys.
- **Rounds** also gain with two calls in flight (2.1 against 1.9 thousand; a median get of 45 against 50 ms). With no cap and no delay they gave 144 against 138 thousand, and 132 against 115 with seven servers, in single runs.
  A link that joins a round late now waits for the next. To let it join gave 64.2, 62.5 and 64.6.
  Two frames in flight on each link gave 56.7 against 63.3 with rounds, in one run on a busy machine: more frames read more tables.

## Options that were not taken

- **Skipping the log with no checksum,** and comparing two replicas in its place. The same damage on two boxes would pass.
- **Moving the log behind the entries.** That is tidier, but every reader would need two layouts for good. An excerpt is only a copy, so a record without one is simply read whole. It costs a writer 64 bytes for one key, a verb, and at times the next size of room.
- **A checksum behind the header, with no copy.** A reader knows a header's end only to a sixteenth, so it would read 800 bytes of a log of 13 KB.
- **Making the shared get in a caller's future.** A caller that stops polling would hold up all others.
- **Letting each waiting get go on alone after half of its time.** That was built first, for the sake of calls with short timeouts. A long queue then frees the whole crowd at once.
- **One shared get at a time.** An independent test found that gets of a value of 100 KB then took twice as long, and were refused beside a dead box with round trips of 84 ms.
  The next shared get now begins after a sixteenth of a call's time at the latest, which still bounds their rate.
- **Bounding the gets in flight to a queued box.** The calls that still fail are nearly all writes of the hottest key, which such a bound does not reach.

**A wrong guess.** On one pool in 40 a crowd read a record twice. That was blamed on two reads with one place in a table, which became a map. It was a long excerpt, whose second read no get kept for the others.

## What stands in the way

Of 2.3 KB that a call reads among 400 simulated servers:

| | share |
|---|---|
| the values that gets return | 47% |
| **tables of clocks,** 768 bytes for each frame that serves a key with a deadline | 17% |
| letters, boards and claims | 9% |
| slots | 7% |
| gets' headers, and short logs that come with a value | 5% |
| records that writers read | 5% |
| sweeps and upkeep | 5% |

A check could read a part of the table, but would then miss a pause if all writers of that part had stopped. That changes what decides an answer, and was not tried.
Gets in steps, and writers, still read whole logs. Each step of a server with one call in flight does, for such a server does not watch.
Among 400 simulated servers every variant still failed 450 to 3,000 puts and deletes, first of all those of the hottest keys.
With 400 servers as real processes on one machine the load's cores were the limit, so those runs tell nothing.
