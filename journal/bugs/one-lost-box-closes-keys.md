# After writes had done without a full box, the loss of another closed their keys

**How it showed.** One box misses writes, and has no room to catch up. A second box is lost. Gets of acknowledged keys were refused for good, and so were all deletes.

**Cause.** A state on the primary alone looks uncommitted, so each get copied it to the full box. Those copies filled the last reserve, and then no view change had room.
A write also set aside only its own bytes for a follower that lagged, and so could leave a state that nobody could copy.

**Fix.**
- Whoever commits a state with one follower only writes a **commit note** on the primary: a keyed hash of the bucket and the rank. The scrub does so too, where it cannot raise a replica.
  A get that cannot use one follower reads that word, and copies nothing. That a state is committed stays true for ever, so a late, lost or damaged note only costs the copy.
- A write whose only follower lags, on a box that is short of room, first sets aside room for all that it has missed.

The model has no notes, but covers what they rest on. It lets anybody answer, at any later time, from a state that some step has seen committed. And it demands that the highest state of a quorum
descends from the last committed one, whether or not that quorum shows it committed.

**Test.** `keys_that_a_full_box_has_missed_are_served_after_the_loss_of_another`.

**Cost.** Format: each bucket has a hint word, where every third had one. That is 40 bytes of index for 34.7. While a box is out, each write sends 8 more bytes.
