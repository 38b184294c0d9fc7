# A waiter starved behind one whose other key was out

**Found by** an independent test of collections. `BLPOP near 20` stood behind `BLPOP near far 0`, and only `far` was out. It got nil, with an element in its list.

**Cause.** A run that was refused counted as one that had found nothing, and so settled the lines in which it stood.

**Fix.** Such a waiter steps aside, and the next of each line has the turn. It runs at each poll, and has its old place again once a run has seen its keys.

**Cost.** In an outage each waiter polls, and not only the first of each line. The pause between polls already grows with their number.

**Test.** `a_waiter_is_served_behind_one_whose_other_key_is_out`, also for `BLMOVE`.
