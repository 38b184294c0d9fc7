# A new box without `--advertise` takes the first address that it is dialled by

**Found by** a review of security. It is open.

**How it shows.** Whoever listens on a dead box's address can forward a server to a box that has just started on a new file. That box then stands in for the dead one, with an empty disk.

**Why it stays.** To the box, that is exactly what a proxy or NAT in front of it does, and those work today without a flag. Only the operator can tell the two apart, and `--advertise` is how.

**Options,** argued and not built.
- Requiring the flag closes it, and stops boxes that were set up by the manual.
- Taking the pool file's entry that has the box's port and one of its machine's addresses. Containers whose ports are mapped to 127.0.0.1:7100, 7101 and 7102 would then all take the first. And a box that is yet to be added has no entry.

**Test,** expected to fail: `a_new_box_that_is_told_no_address_does_not_pass_for_another`.
