# Bug: `recover-map` and `trust-disk` gave up on boxes that answered slowly

**Found by** reading, and then shown in the simulator.

**How it showed.** With round trips of 0.7 s, `recover-map` said that a box hangs, and `status` named no disk to trust.

**Cause.** A look at a box, the opening of a session and the writing of a label each take several round trips, and each had 2 s in all.

**Fix.** They now end once the box has been silent for 2 s.

**Cost.** A witness that falls silent amid the look is awaited for 2 s, where it was 1 s.

**What is left.** A look does not acknowledge a grace. So it still fails from so far away that a meta sweeps during each one.

**Tests.** `a_disk_is_trusted_from_afar`, `a_map_is_recovered_from_afar`.
