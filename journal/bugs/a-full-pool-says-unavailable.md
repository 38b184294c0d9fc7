# A transaction in a full pool was told UNAVAILABLE

**How it showed.** In the check's `no-meta`, one `MSET` across tags got `UNAVAILABLE` at its deadline, where its neighbours got `OOM`. That run has no trace. The simulator shows the same, in two ways.

**Cause.** A write waits up to 1.2 s for room, and a transaction makes several. If one of them waits until the deadline, the look that should confirm its refusal has no time, and *that* error was the answer.
Or the time goes in waiting behind rivals that wait for room. Its own write then begins too late to learn that meta is silent, and ends as `Unavailable` or `Reclaiming`.
A plain put can end as `Reclaiming` too: a small hole ends its drought, and the next one is too young to show that meta is silent.

**Fix.** Both rules only choose among errors that say "not applied".
- A transaction that puts some value, and that has been held up by a rival or by a lack of room, is told `Full` if some call of its server has found a box full meanwhile. One that only waits for boxes that are out is still told `Unavailable`.
- A lease remembers since when meta's beat has stood still, also from before the present drought.

**Tests.** `a_transaction_that_waits_for_space_until_its_deadline_is_told_that_there_is_none`, and `transactions_that_race_while_the_space_runs_out_are_done_or_told_so`.

**What failed.** We first counted only the transaction's own refusals. The second test then still failed on 22 seeds of 120. With the refusals of all the server's calls, it failed on 7 of 520. It now fails on none of those.

**A bug of the first fix.** It took any transaction that *may* write, so one that only deletes was told `OOM` when rivals or stalled boxes had used up its time. Whoever hears that would not try again, though nothing else makes room.
Now the last run of its change must have put a value. Test: `a_transaction_that_only_deletes_is_not_told_that_the_pool_is_full`.
We also tried to demand that the values grow. The test of the race then failed on 7 seeds of 80, for it shrinks values too.

**Cost.** A transaction that puts a value and loses its time to rivals is told `OOM` if any box was full for its server meanwhile. It may only have shrunk that value, or the other two boxes may have had room.

**A write that had waited for a rival** still ended as `Reclaiming`. It takes 300 ms to see that meta's beat stands still, and a server read that only when it searched for room. The rule for transactions does not carry over,
for a write that an intent blocks has not run, and may be a delete. Nor may a beat that has not yet been seen to move count as silence: a pool whose meta runs would then answer `OOM`.
So a write that pauses for a rival, and would then have less than 600 ms left, reads the beat in the background. Tests: `a_put_that_has_waited_for_a_rival_is_told_that_the_pool_is_full`, and
`a_write_that_has_waited_for_a_rival_knows_whether_meta_is_there`, which also shows that the answer beside a living meta is as before. That costs such a server 8 bytes from each box, at most every 150 ms, and no call waits for them.

A call that rivals keep off its key to the end never looks for room, and is refused for those rivals, as on any hot key.
