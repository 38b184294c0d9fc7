# A copy of the backups that is made beside a prune is broken

**Who found it.** An independent test of what the code assumes of other programs.

**How it showed.** The manual said that the directory can be copied at any time. A `tar` that took 6 s beside `backup --keep 8s` lacked files that its later points rest on.

**Cause.** A prune made a difference full, in a file that the copier had not listed, and deleted those that it had. So points that stayed came to rest on another file.

**The first fix was none.** It only told copiers to hold `points.lock`, as our own readers do. Two neighbours were mended with it: each new directory on the way to the backups is synced, and so is the directory after a prune's deletes.

**Fix.** `--keep` no longer makes a file. `backup` takes a new full point now and then, and `--keep` deletes an old one only together with all that rest on it. So a point rests on the same files from its birth until it is given up.
A copier that reads in any order, and takes no lock, gets every point that was there when it began and still is when it ends. [The design](../tools-check-their-results.md#a-copier-without-the-lock) has the other options.

**What it costs.** Room, and reads of the pool. With `--keep 7d` the directory had one full point, two amid a prune, and seven to nine days of differences. By the rule, and not measured:

| the pool | full points | days kept |
|---|---|---|
| changes little | two, and briefly three | 7 to 14 |
| changes by more than its size in 42 hours | five, and briefly six, each smaller than the differences behind it | 7 to 9 |

Each full point reads the whole pool, where a prune read only files. A directory from before has one full point, so it is first pruned a week after its second.

**What is left.** `ppool prune` still gives up exactly the times that it is told to, at once, and so still breaks a copy that takes no lock. And a copy that outlasts `--keep` may end with no point, for all that it has listed are given up.

**Tests.** `a_copier_without_the_lock_gets_every_point_that_keep_has_not_given_up`. Its twin for `ppool prune` is expected to fail. The syncs have no test in the project.
