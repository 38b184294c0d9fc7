# Values that change size

**The problem.** Servers reuse holes. When values grow, no hole fits. A pool that was 65% full refused nearly every 4 KB put for half a minute while those
replaced 500 B values, and told its user to delete keys. Compaction found a segment's records by three walks of the whole index, so the wait followed the size of the pool.

We built two designs, and ran `scripts/bench-sizes` on each: 80% full, boxes of 256 MiB, a closed loop, and everything on four cores.

- **Cleaning** (b2e3393, removed in 3c84640). The mender takes the emptiest segments, lists their buckets in one scan, moves those records on that box alone with up to
  768 in flight, and frees the segments by grace.
- **Pieces** (3c84640). A value or header that fits no hole is written into several, and a list of them takes its place. Nothing moves.

| thousand calls a second, and write p99 | before | cleaning | pieces, three runs |
|---|---|---|---|
| 100 to 130 B | | 31, 281 ms | 69, 57, 67; 19 to 22 ms |
| 500 B to 4 KB | 14, with 19,166 refused | 28, 413 ms | 76, 68, 70; 65 to 84 ms |
| 4 KB to 64 B | | 72, 20 ms | 87, 112, 83; 11 to 14 ms |
| 200 B to a mix of up to 1 MiB | | 65, with 79 refused | 108, 86, 96; 32 to 40 ms |

The cleaner was run once, and was built on an earlier commit whose steady rate was a quarter to a third lower in these runs. Allowing for that, it is behind only where values grow.

**Chosen: pieces.** The figures favour it, but its shape mattered more. A cleaner at 80% moves up to four bytes for each that it frees, on each of three boxes, across the
network, and all through the mender. Pieces cost their writer a few more verbs in the same frame, so the work grows with the number of servers and there is no room to wait for.

## The rules that went

We first meant to cut up only values. Compaction would then have stayed, for the long headers of large tags. Once a list may lie in pieces too, *any* bytes fit any holes
of 32 bytes or more, and free space is one number. These went:

- compaction, with its two ways to choose victims, its use of the last reserve, and its hooks in the scrub;
- the largest hole in a segment's word, in a demand, in a drought and in meta's heartbeat;
- "roomy" holes, and crumbs that counted for a quarter in a reserve;
- the worst-case estimate of a swap, for which the mender once took 28 KB to copy 11;
- the limit of four patiences on a wait for room.

These came: the lists, and the rules below for a box without room. All three reserves stayed. The code is about 370 lines longer.

## A full pool, and a box without room

- **A refused put kept the reserve for deletes.** It renewed the lease's one timer, so used-up segments were never given back, and so never swept. Each segment now has its own time.
- **Pieces nearly brought that back.** Any segment now suits any put, so one that is too large would hold them all. A search takes nothing unless it can meet the whole demand.
- **A box without room is skipped,** and its copies may not use the last reserve unless no follower can do without.
- **Our first version skipped too much.** A box that is simply too small was skipped without bound, and could never catch up. After the loss of another box, 123 of 457 gets and
  all deletes were refused. A reader found it. A box is now skipped only if its share of the data, judged by the other two, takes at most 80% of it.

## What it costs, and what is left

- A get of a value in pieces takes at least two more round trips, because the quick path gives up on it. The sweep reads its header and its list.
- Nothing joins pieces. They go when the key is overwritten or deleted, and their holes then merge. In `onsale` at most one copy in 900 was cut up, and in `overwrite` at 70% full one in seven.
- A put of 1 MiB needs that much room on three boxes at once, and smaller puts get there first. In a closed loop on boxes of 256 MiB one waited 1.9 s at 80% full, and some missed their deadline at 85%.
- One flipped bit in a list is looked through on every read, and is neither reported nor mended. A second one is ordinary damage.
- Nothing empties a given segment any more. b2e3393 has the code, should an index ever need whole segments.
