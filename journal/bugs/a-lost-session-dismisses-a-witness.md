# Bug: a lost session dismissed a witness that was still needed

**Found by** the search, with seed 130015433 at `3dc6bc5f`.

**How it showed.** A box was being drained when the leader was deposed. Then another box came back empty, and no mender was ever elected again, though all boxes ran. Nothing was lost.

**Cause.** A drained box stayed for a box that could not change its list only while the leader had a session on it. The deposed leader had lost its sessions on both, and wrote a map without the drained box on the one label that it still reached.
A later election took that map. One voter's list then had a box that had left and one that was empty, so it could not pass. A short restart of the drained box did the same.

**Fix.** It stays until it has been out for `--rebuild-after`.

**Cost.** The drain of a dead box can take that long if a box which it witnesses, and which has active replicas, is out too.

**Test.** `a_witness_that_is_drained_stays_for_an_absent_box_though_it_restarts`, whose keys stay closed without the fix.
