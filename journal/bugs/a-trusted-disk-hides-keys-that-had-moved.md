# Bug: a trusted disk from the middle of a doubling hid keys

**Found by** reading, and then in the simulator.

**How it showed.** A key that had been written long before the copy read as absent after `trust-disk`.

**Cause.** The other replica had missed the split too, so the child was empty on both. But the map said that the doubling had ended, so nobody looked in the parent.

**Fix.** The map that marks a replica as trusted also reopens its partition's last doubling (`Growth::reopen`). A child that was born stays so, and any other is split again.

**Cost.** The mender reads those children's slots once more.

Only the last doubling is reopened. That is enough, since none [ends before every replica has its children](a-last-replica-hides-keys.md).

**Test.** `a_trusted_disk_from_the_middle_of_a_doubling_hides_no_key`.
