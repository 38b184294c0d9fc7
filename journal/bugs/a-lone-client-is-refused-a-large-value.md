# A lone client was refused a large value

**Found by** `large_reads_that_do_not_fit_together_are_all_answered`, which failed in 15 of 96 crowded runs.

**Cause,** by reading. A batch of reads is charged for its spare calls, up to half the budget, and for values that come out of turn. With its 4 MiB of replies that passed a budget of 10 MiB, if the values came in an unlucky order. The eviction then refused the batch's first read, though that alone would have fitted.

**Fix.** An evicted batch returns the replies that it has, and drops the other values. If it has none, its first read runs by itself. An evicted connection gives nothing back if it fits once its turn has ended. And a turn's replies take at most a quarter of what is free.

**Runs.** 96 of 96 pass, as crowded.

**Cost.** A small gateway reads large values in more turns.
