# A witness that was only late counted as out

**Found by** an independent reading of the guarantees, which excused a lost write beside a rack that is "out or late".

**How it showed.** Three boxes have no witness-only box. One misses a write, and so also the note of the second's notch. The second goes back with its memory. The third has the write and the only note, and is 100 ms late.
A get then answered from the first two, without the write.

**Cause.** A box with an even number of seats passes by half of them, so that it outlasts a rack. The check waited 6 ms for the other half, and not at all if a witness was known to be late.

**Fix.** A check now says which witnesses it has done without. The quick paths leave such a call to a step, which checks again and waits for them until they are out: broken, or silent for a quarter of the call's timeout.
The wait is the call's own, and counts once for all its checks. In the shared round it would have been paid for each check, and again behind the round before. The timer that remembered a wait in vain is gone.

**What it costs.** Only where a box has two or four seats, which a witness-only box ends. There, a call that does without a late box waits for it as a witness. So a paused box holds calls up for a quarter of their timeout, and a slow one slows them.
A box whose connection is broken costs nothing more.

**What is left.** With that rack really out, no trace of the write is in reach.

**Test.** `a_woken_box_of_a_bare_pool_answers_no_call_while_the_third_is_only_late`.
