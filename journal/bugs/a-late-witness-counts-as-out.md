# A witness that was only late counted as out

**Found by** an independent reading of the guarantees, which excused a lost write beside a rack that is "out or late".

**How it showed.** Three boxes have no witness-only box. One misses a write, and so also the note of the second's notch. The second goes back with its memory. The third has the write and the only note, and is 100 ms late.
A get then answered from the first two, without the write.

**Cause.** A box with an even number of seats passes by half of them, so that it outlasts a rack. The check waited 6 ms for the other half, and not at all if a witness was known to be late.

**Fix.** A check now says which witnesses it has done without. The quick paths leave such a call to a step, which checks again and waits for them until they are out: broken, or silent for a quarter of the call's timeout.
The wait is the call's own, and counts once for all its checks. In the shared round it would have been paid for each check, and again behind the round before. The timer that remembered a wait in vain is gone.

**What it costs.** Only where a box has two or four seats, which a witness-only box ends. There, a call that does without a late box waits for it as a witness. So a paused box holds calls up for a quarter of their timeout, and a slow one slows them.
A box whose connection is broken costs nothing more.

An independent test of the fix put a number on "slows them": with 100 ms more each way on one of three bare boxes, most of a pipeline's `SET`s were refused. The two boxes of a pair were checked one after the other, though they wait for the same witness.
They now wait together, which takes a get from two round trips to the late box to one. These are single runs of debug builds on a busy machine, with 100 ms more each way:

| | boxes' files | before the fix | with it | waiting together |
|---|---|---|---|---|
| the median `GET` | in memory | | 411 ms | 206 ms |
| | on a disk | 14 ms | 516 ms | 404 ms |
| a `SET` | in memory | | 0.5 to 1.3 s | 0.4 to 1.1 s |
| | on a disk | | | 0.5 to 1.2 s |
| refused of a pipeline of 40 `SET`s | in memory | | 36 | 33 |
| | on a disk | 0 | 34 and 38 | 37 |
| `KEYS` over 300 keys | in memory | | | 74 s |
| | on a disk | 1.0 s | over 60 s | 38 s |

With 10 ms more each way a `GET` takes 21 to 60 ms, and none of those `SET`s is refused.

The refusals follow from the rule. A write is checked after its look and again after it has changed the notes, and each check needs a note that the late box gave after the check began. Beside a late box a pipeline's writes run one by one, so its 2 s hold only a few.
To share one reading among them would miss a write that others secure between two. To count the box as out for the rest of a pipeline would bring the bug back.

Some excess is left, and was not tried. A link to a box on a disk has one frame in flight. By the code, the rounds that do without the late witness still ask it, so the frame that counts waits behind theirs. A listing pays for one partition after the other.
A call that must wait for that box anyway could also use it as a replica, which would need no check and allow batches.

**What is left.** With that rack really out, no trace of the write is in reach.

**Tests.** `a_woken_box_of_a_bare_pool_answers_no_call_while_the_third_is_only_late` and `a_get_in_a_bare_pool_waits_for_one_round_trip_to_a_late_box`.
