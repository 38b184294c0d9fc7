# How a box keeps unflushed writes

**Problem.** Killing a box has to act as a power loss, so a change that no flush has covered must be visible to
every reader and still be absent from the file. Whatever holds such changes is on the path of every verb.

**Options.** Both were built.

- *Overlay.* A write or CAS that comes with its flush goes straight to the shared mapping of the file. Any other goes
  to a map of words in memory, and a frame that adds to that map or touches a word in it has the box to itself.
- *Full copy.* Verbs work on a volatile copy of the whole region, a bitmap marks the changed lines, and a flush
  copies those to the file. Striped locks keep a slow flush from putting an old word over a newer one.

The load is `crates/membox/examples/load.rs` with `mib=2048 seconds=1 threads=2 clients=6 depth=256`: two round trips
an operation, 1 KB records at random addresses, tmpfs, huge pages for both designs. Three alternating runs on a
shared 32-core machine, in million operations a second:

| load | overlay | full copy |
|---|---|---|
| 15% puts, each flush sent with its change | 2.16, 2.20, 2.21 | 2.01, 1.81, 2.05 |
| 100% puts, likewise | 2.41, 2.51, 2.27 | 1.46, 1.54, 1.43 |
| 15% puts, each flush a verb of its own | 0.48, 0.48, 0.50 | 1.72, 1.81, 1.77 |
| start-up, median of those nine runs | 0.55 s | 2.5 s |
| memory | the region | twice the region |

**Choice.** The overlay. Servers send their changes with the flush, so the third row does not occur, and in the rows
that do the overlay is ahead by about 10% and 60%. A 1.5 TB box also could not afford a second copy, nor the time to
fill it at every start. The price is the third row: a change without its flush is slow, and stalls the box's other
threads meanwhile. Keep those off the data path. The overlay holds at most about 32 MiB, and beyond that writes back
unasked, which real media may do too.

The full copy is in commit 8d63133, "Box: a full volatile copy with a dirty bitmap, to measure against the overlay",
behind the feature `full-copy`.

**Wrong guesses.**

- An early prototype had the full copy a third *ahead* of an overlay. But there every write passed through the
  overlay, and only the copy had huge pages. `MADV_COLLAPSE` gives them to a file on tmpfs too, even where
  `shmem_enabled` is `never`. With `populate` the first row's load ran at 1.8 to 2.0 million, against 1.2 million
  without, over the first two seconds of a new file (so first touches count). It takes 0.2 s a GiB on a quiet
  machine, and up to ten times that on memory that the virtual machine has not used before.
- We meant to look at an "is it empty" flag and otherwise take no lock. That is wrong: a flushed CAS can pass the flag
  while an unflushed one reads the same word, and both win. One shared lock a frame closes the gap, and turned out
  to be all that fencing needs as well.
- Neither design was the bottleneck of a read-heavy load. Cache misses were: prefetching each verb's first kilobyte
  while the frame is checked, and a plainer copy loop, took the first row from 2.4 to 3.1 million on a 1 GiB region.
