# An upgrade that was overtaken still wrote

**Found by** an independent test of [an earlier fix](a-repeated-upgrade-brings-keys-back.md), and the second case by reading.

**How it showed.** A run was paused, another ended on another machine, and applications deleted keys. The first woke, and put back those that it had in flight.
Paused just before its mark, it put the mark into the pool in use. Killed then, it would have left the next run to empty that pool.

**Cause.** A run looked at the mark, and wrote some time later. A call that meets a revoked lease takes another and goes on, so nothing bounded that time.

**Fix.** A run that has taken the mark revokes all other servers' leases. A copy is made only if its server has got no lease since it last saw the mark as its own, which the change asks from within its step.
So a late write either has an old lease, which the box refuses, or a new one, and then looks at the mark first. The mark is put in the same way, under the leases with which the pool was seen empty. The look every 100 ms is gone.

**Wrong guess.** We had written that only a transaction with the mark for each key could close this.

**Rejected.** Making each copy conditional on its bucket's state before the look: it costs a read for each key, and misses a key that the old pool deleted between the runs.
Grace instead of revocation: every sweep raises the epoch too, so a busy pool would keep the run looking.

**Cost.** An upgrade needs every box that has a replica when it begins, for a swap on a primary alone may be committed later. The menders' workers take new leases once.
At first it missed a box only after it had put its mark, as an independent test found (`a_run_that_is_refused_for_a_box…`).

**What stays,** by reading. If the first run's last swap lies on its primary alone, the second run's scan does without that box because it is slow, and the old pool has deleted that key between the runs, the key can return. A kill is enough for that.
A woken run may also leave its limit on the index, which then stays crowded for up to a day.

**Tests.** `a_run_that_is_overtaken_amid_its_copies…` and `a_run_that_is_overtaken_just_before_its_mark…`. A preloaded library stops the process as it is about to send given bytes.
