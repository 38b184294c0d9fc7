# Reads of expired keys answered `OOM`

**Found by** an independent check of the promises, with meta and the mender down. Only `GET` answered.

**Cause.** Such a read must delete the key, and only a get could use the last reserve for that, or have its server sweep.

**Fix.** Every call may that changes nothing itself. The first try asked whether the call had changed anything, which the expiry alone makes true.

**Test.** `updates_that_only_read_expired_keys…`.
