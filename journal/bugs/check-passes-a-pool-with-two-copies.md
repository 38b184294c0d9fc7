# `check` passed a pool whose keys had two copies

**Who found it.** An independent test of the operator's tools.

**How it showed.** A box got a new disk. `check` said "sound" and "0 lagging" while 127 of 128 partitions had two replicas, so the next box was taken away, and gets were refused.

**Cause.** The check read every replica that the map named. A position that has been given up is not among those, and nothing asked whether there were three.

**Fix.** The report counts the partitions that lack an active replica, and the command passes only if there is none. `lagging` is no longer 0 where a replica was not there to be read. A partition that has got its third replica since it was walked is walked again, and `--resume` keeps no walk of two replicas.

**Cost.** `check` fails until a rebuild or a catch-up has ended. So the tests' `assert_sound` first waits for that.

**Tests.** `check_does_not_pass_a_pool_whose_new_disk_is_still_being_filled`.
