# Bug: blank replicas filled the smallest box

**Found by** an independent test of [`salvage --lost`](keys-with-one-replica-stay-closed.md).

**How it showed.** A box of 12 MiB got 73 replicas and filled, beside two of 96 MiB that had room. 1,540 of 4,000 gets stayed refused.

**Cause.** Each blank went to the box with the fewest replicas, which is the smallest.

**Fix.** It goes to the box that then has the most bytes for each replica. Free space is not read, and racks still come first.

**Test.** `a_small_box_gets_only_its_share_of_blank_replicas`.
