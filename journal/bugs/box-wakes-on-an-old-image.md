# A box woke on an old image without a restart

**How it showed.** A paused box had its file put back, as a virtual machine has that is restored with its memory. It kept its boot id, and counted at once. Reads were stale with all three boxes up.

**Cause.** We assumed that a disk cannot change while its box runs. So only a new boot id led to any comparison.

**Fix.** There are two cases.
- *Memory and disk go back together,* and connections break. A node that connects now looks for what it has swapped and read there, and compares stamps with up to four other boxes. The mender compares the stamp with all that it knows.
  Whoever finds the box behind accuses it and revokes its leases. No server claims one until the mender has shut the box and let it in anew.
  Tests: the three in `old_disks.rs` that end in `wakes_on_an_old_image` or `wakes_without_its_write`.
- *Only the file goes back,* and connections may survive. The box counts its changes in the file's header and in memory, and compares the two before and after each frame. If they differ it starts again, with a new boot id.
  Test: `a_box_that_wakes_on_an_old_copy_of_its_file_starts_again`.

**What it cost.** One atomic add for each frame that changes a region, and on a disk one more page in each sync. Neither was measured.

**What is left.** Behind an RDMA card the box sees no frames, so it misses the second case. In the first, an image from after the last stamp is found only by a server that has seen a later write, or by a QEMU generation id, which we have not tried.
