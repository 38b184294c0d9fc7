# A copy of the backups that is made beside a prune is broken

**Who found it.** An independent test of what the code assumes of other programs.

**How it showed.** The manual said that the directory can be copied at any time. A `tar` that took 6 s beside `backup --keep 8s` lacked files that its later points rest on.

**Cause.** A prune deletes files that the copier has listed, and puts one in their place that it has not. Our own readers hold `points.lock` against that, and the manual told no copier to.

**Fix.** The manual gives the command with `flock`. **A copier that takes no lock can still get a broken copy.** [The design](../tools-check-their-results.md#a-copier-without-the-lock) has a way to prevent that by hard links, and the costs for which it was rejected. Two neighbours were mended: each new directory on the way to the backups is synced, and so is the directory after a prune's deletes.

**What it costs.** A prune waits for the copier.

**Tests.** `a_copier_that_holds_the_lock_keeps_every_file_and_holds_no_backup_up` holds the manual to its word, and passed before too. The syncs have no test in the project.
