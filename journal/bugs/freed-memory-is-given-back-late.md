# On a busy machine a gateway passed its bound on memory

**Found by** `large_values_are_fetched_a_few_at_a_time`, once in CI: 149 MiB, against 146.

**Cause.** Freed memory was given back only by a thread that looks every 10 ms. On crowded cores that thread comes late, while the one that serves goes on allocating.

**Runs.** Ten crowded runs peaked at 122 MiB at most, so the failure did not repeat by itself. Then that thread was given idle priority beside a busy loop, one run each: the former program peaked at 112 MiB, one with the reworked connection at 160, and that one with this fix at 114. So the cause is enough for such a peak, but is not proven for the run in CI.

**Fix.** A thread looks by itself after each 8 MiB of large blocks that it allocates. Also, the buffer that a reply is encoded into is charged before it grows.

**Cost.** One read of `/proc` for each 8 MiB.

**Test.** The same one. None starves the thread on purpose.

## It passed the bound again

**Found by** the same test with two homes and four threads, once in nine runs of CI: 172 MiB, against 170. Six runs on busy cores peaked at 154 to 167.

**Cause.** A count in the allocator showed 82 MiB in use while the process had 150, of which 17 were its program. mimalloc gives back only whole runs of blocks. Those of 64 to 512 KiB have 4 MiB for each size and thread, and one block in use keeps its run.
Our first guess was a request that is not charged, but what was in use matched the flags.

**Fix.** While a gateway is larger than its flags allow, whoever frees a block of 32 KiB or more gives its pages back. Two runs then peaked at 133 and 135 MiB.

**Cost.** One system call for each such block, and its page faults when it is used again. A gateway within its flags pays nothing.

## A flood of `COMMAND` reached the bound

**Found by** `small_requests_with_large_replies_that_nobody_reads`, once in CI: 146 MiB, against 146. Four more runs peaked at 124 to 143, and six of 815b8476's release build at 115 to 130.

**Cause.** Each reply to `COMMAND` was a tree of hundreds of small blocks. Those are charged by their contents, and not by what the allocator rounds them to, and no thread looks at the process's size for small blocks. We did not account for every MiB.

**Fix.** That reply is made page by page as it is sent, like a long range. It is charged as before. Five runs then peaked at 62 to 70 MiB.

**What is left.** Other replies with many short arrays are undercharged in the same way. That flood no longer shows that a transaction's replies are charged at all, so the test has one of `COMMAND LIST` too.
