# Copying and checking in bulk

## The problem

A rebuild took one step for each key, and `check` two, on one thread. With 4 million keys of 24 + 64 bytes, on eight cores of a busy machine, a rebuild by two workers did 165,000 keys a second,
and `check` 53,000. A box of the target has 250 million replicas, and its pool 2 billion keys.

The figures are from `ppool-longjobs`, one run each. *Busy* is that machine, where other work took about half of each core. *Quiet* is a virtual machine of 32 cores that did nothing else.

## A rebuild

| option | | |
|---|---|---|
| Copy a box's bytes, segment by segment. | A header's checksum covers its address and its bucket, a source's heap mixes all of its partitions with garbage, and writes go on meanwhile. | not built |
| Write a run of slots with one verb, where the target has nothing. | It saves four CASes for each key. But an incoming replica takes new writes at once, so a plain write could undo one. | not built |
| **One step for a run, and the usual swap for each bucket.** | `CatchUp::need` decides each bucket before its swap, and again after it. | chosen |

| busy, two workers | keys a second | the mender's µs a key |
|---|---|---|
| a step for each key | 165,000 | 12.0 |
| a step for each run | 294,000 | 6.6 |
| and no decoding of notes that are all zeros, and one summary for equal slots | 474,000 | 4.1 |

The last row is a build with debug assertions, and each includes the scrub. I had expected 1 µs from the first change. But two of three buckets are empty, and judging those cost as much as copying the rest.
What is left has no peak: it is hashing, the allocation, and the kernel's copies.

It copies only into a folded head, from a state that all other heard replicas hold. So there is no record to share blobs with or to vouch for, and no doubt about whom to believe.
A restarted box that has older records takes a step for each of those.

**The window.** At first a copy was charged only its bytes, so a worker had 5,000 swaps in flight. Now each bucket is charged 1 KiB, as in a step of its own, and the least window is 256 KiB.
I did that because the sale's p99 rose from 1 ms to 31 beside a rebuild. That was a wrong guess: with a window of 64 KiB it was 94 ms. The cause is not traced. The next suspect is what calls cost while they have only two replicas. `ppool-longjobs` now prints the p99 while the box is merely away, which would show that.

## After a power loss

The same two savings took the mender from 2.2 µs a key to 1.6. The run of [two billion keys](two-billion-keys.md) had shown all workers queueing at the same few boxes, so tasks are now taken in the order of
their arrays, and a long list of them is read less often. One machine cannot show what those two gain.

## `check`

A bucket is **at rest** if its three replicas have the same sound state, with only values in it. One step reads all three records and their values for a whole run. All other buckets go the old way, so the bulk
path reports no fault, and can only fail to pass a bucket.

[An earlier entry](check-reads-by-the-librarys-rules.md) refused to count keys in that walk, since which state counts, and in which bucket, had gone wrong three times. But a second pass would now be most of the check.
So the walk counts only buckets at rest, by the library's own filter, and only in a partition that is not splitting. The library's reader counts each other bucket. If the partition has doubled by then, or a replica was not read, a scan counts it as before.

Its progress is a line for each partition without a fault. One with a fault is walked again, so the file never has to describe damage.

## `import`

Each put cost the command 21 µs on the quiet machine, and the boxes 7 or 8 together. A third of the 21 went to what a new key does not need: a turn, an `Update`, a task, and the copying of their large futures.

| | the command's µs a key | keys a second, all on eight cores |
|---|---|---|
| a put for each key | 21.1, 21.7 | 191,000, 182,000 |
| 32 to 128 calls in flight instead of 256 (busy) | no gain | |
| a new string goes straight to the flat write, and a snapshot is summed in blocks | 16.1 | 230,000 |

The two changes of the last row were not timed apart. In a profile the checksum was 5%.

A million keys a second on eight cores leaves 8 µs, which the three boxes use up by themselves. A write of many buckets in lockstep might bring the command to 9 µs (a guess from the profile). It would be a second copy of the rules for twins, and was not built.

## A doubling

A split is three steps, and costs about 47 µs in the mender. Its profile is flat. Only one partition of a large pool split at a time, and so only three boxes worked. Now the limit holds for each box, and each worker begins
at a random partition. Splitting in bulk was not built: a birth is a write with a view change, and not a copy.

## A planned restart

**Not built.** A restart still compares every slot. This design was worked out, and is simpler than those of [the earlier entry](rejoin-by-changes.md):

- A box that is told to stop ends all frames, syncs, and writes its boot into its file's header. It erases that at its next start, and reports it in its greeting.
- If that is the boot which the map admits, the disk has forgotten nothing. The replica is then like one that was cut off, which stays active with no comparison. So **safety needs no marks at all.**
- Marks only say where the third copy is missing. Whoever leaves a commit note would also set a byte in scratch for every 16 buckets. If they are lost, the scrub mends the rest.

It needs a new proof in `protocol`, the model, and a new kind of fault in the simulator. It does not work behind an RDMA card, whose writes a box cannot end. And the whole comparison is already
a matter of seconds once the workers are spread: see the projection in SCALE.md.
