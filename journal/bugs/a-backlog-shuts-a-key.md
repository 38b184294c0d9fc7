# Bug: one pause shut a busy key for good

**How it showed.** A key got a short script 2,000 times a second. The boxes were paused once, for a little longer than the deadline. From then on
every call waited 2 s and was refused, for as long as the load went on.

**Cause.** A batch is made of the oldest calls, and is thrown away if one of them passes its deadline before the swap, since a refused call must not be applied.
In a backlog that is as old as the deadline one always does. So nothing was written, and the backlog never shrank.

**Fix.** Once a call has cost its batch an attempt in that way, the batch refuses every call that would not outlast twice that attempt, and is filled up again from the queue (`drive`, `top_up`).

**Tests.** `a_backlog_that_is_as_old_as_the_deadline_drains`: of 4,000 calls none is done without the fix, and over 3,000 with it. With real processes, all calls were done again after the pause.

**Cost.** In a backlog, calls are refused some tens of milliseconds before their deadline.

**Not taken.** Refusing those calls within the attempt, with no filling up. A batch can then be emptied, and the next one has forgotten how long an attempt takes.
