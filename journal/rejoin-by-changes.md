# A rejoin that reads only what has changed

**The problem.** A box that comes back with its disk is compared with the other two in every bucket, 96 bytes each. That takes 12 s for 13 million keys, and would take 4 minutes at the target, however little has changed.

**None of the options below was built.** They were weighed on paper, and the figures are arithmetic.

## Why the usual answer is not enough

A mirrored disk keeps a bitmap of what was written while its twin was away. But promise 6 says that an *old* disk is handled too, as long as the other two boxes are up. An image from after the last stamp
looks like a good disk, and lacks writes that it had acknowledged. Only the comparison finds those. So the marks must cover every write since some stamp, also while all is well.

| option | why not |
|---|---|
| Mark a bucket only when a write skips a box | It is free while all is well, and loses writes to such an image. |
| Believe the stamp, and compare in the background | The same, until the comparison has ended. |
| Each server remembers what it has written, and tells when asked | A rack that loses a box loses servers too, and then all must be read after all. |
| Trees of checksums, kept by the scrub | They are as old as the scrub's last pass. Knowing what has changed since is the very problem. |
| **Every swap also marks its group of buckets, in the box's volatile memory** | It would work. See below. |

## What the marks would cost

- **A verb for every swap,** where there are about six now. A server can skip a mark that it has made before, but only in groups so large that all are soon marked. At the target a box takes 56,000 swaps a second.
  With groups of 256 buckets, a minute away marks 80% of them. To be of use, a group must be about 8 buckets.
- **A checkpoint every few seconds:** a new map, grace on every box, and then a stamp. Only that says which marks a disk has behind it.
- **New rules.** A reader that commits a dead server's write by copying it swaps nothing on the replica that it copies from, and would have to mark that too.

## What they would gain

A restarted replica takes writes at once. While it is compared its keys have their other two replicas, and if one of those goes out, it is believed by its stamp after 3 s. So a shorter comparison shortens the time in which
a second fault costs 3 s, or in which `--require-third` waits. After a power loss the marks would be gone anyway.

That is a lasting cost on the main path, for a rare and small gain. So the comparison stays whole, and all workers share it. The choice should be made again if boxes get so large that it takes longer than a rebuild.
