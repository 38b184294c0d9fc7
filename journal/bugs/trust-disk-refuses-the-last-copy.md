# `trust-disk` refused the disk that had the last copy of a write

**Found by** an independent reading of the known issues, whose advice was to wipe that disk.

**How it showed.** One box has missed a write, and a second has forgotten it and kept its commit note. The third has the write, on a disk that is old for other reasons. The bucket is refused, and the mender rightly keeps that disk as it is.
But `salvage` needs three active replicas, and `trust-disk` said that no key waits because of that disk.

**Cause.** The command judged by partitions. The two other replicas serve all the rest of this one.

**Fix.** It also accepts an old disk while `check` finds a bucket that is refused. The disk then catches up beside both others, which keeps its later state, and the bucket is repaired from that. The mender's log names the command.

**What it costs.** In that case the command first reads the whole pool.

**What is left.** A trusted disk from before a move or a doubling still waits until another replica has its keys.

**Test.** `trust_disk_brings_back_a_write_that_only_an_old_disk_has`.
