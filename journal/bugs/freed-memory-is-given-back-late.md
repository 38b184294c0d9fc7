# On a busy machine a gateway passed its bound on memory

**Found by** `large_values_are_fetched_a_few_at_a_time`, once in CI: 149 MiB, against 146.

**Cause.** Freed memory was given back only by a thread that looks every 10 ms. On crowded cores that thread comes late, while the one that serves goes on allocating.

**Runs.** Ten crowded runs peaked at 122 MiB at most, so the failure did not repeat by itself. Then that thread was given idle priority beside a busy loop, one run each: the former program peaked at 112 MiB, one with the reworked connection at 160, and that one with this fix at 114. So the cause is enough for such a peak, but is not proven for the run in CI.

**Fix.** A thread looks by itself after each 8 MiB of large blocks that it allocates. Also, the buffer that a reply is encoded into is charged before it grows.

**Cost.** One read of `/proc` for each 8 MiB.

**Test.** The same one. None starves the thread on purpose.
