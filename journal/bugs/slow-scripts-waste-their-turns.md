# Bug: slow scripts kept a key in vain

**How it showed.** Eight servers run scripts of 0.7 s on one key, with a timeout of 2 s. There is time for 28. On 3 seeds of 100, fewer than 22 took effect.

**Cause.** A script that has waited for rivals does not begin unless it has the time that the last ones took. But a server learnt that length only from one that had finished.
If its turns all came late, it began each time, and kept the key until its deadline.

**Fix.** A script that runs out of time counts as twice as long as it has run, up to half of the timeout (`think_in_time`). The fewest on 200 seeds are now 23.

**Cost.** After such a script, a shorter one on that key may be refused though it would just have fitted, if it has had to wait.

**Test.** `slow_updates_that_crowd_one_key_do_not_abort_each_other`.
