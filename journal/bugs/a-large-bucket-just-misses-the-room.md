# Bug: a replica stays out for a bucket that just does not fit

**Found by** the search, with seed 130086971 at `3dc6bc5f`. It is a known issue, and is open.

**How it showed.** A restarted replica never became active. `status` said that its box had no room, and to delete keys or add a box. The other two had the latest state, and nothing was lost.

**Cause.** The box was 81% full, and had missed a bucket of 11,088 bytes in 20 entries. A copy asks for room for each entry to lie in pieces, and the mender may use only 11,840 bytes of what was free.
The search deletes keys in such a case only if a bucket takes a tenth of a box. This one took 8.3%. That excuse was left as it is, and no cure was tried.

**Test.** `a_box_that_is_not_full_catches_up_on_a_large_tag` is expected to fail.
