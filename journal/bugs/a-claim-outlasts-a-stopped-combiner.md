# Increments stood back for a line that was not there

[Posts](../posts.md) have replaced combining.

**Found by** the simulator. The scripts of a stopped combiner failed on 3 of 20 seeds, and on 5 after a change elsewhere had moved the dice.

**How it showed.** An increment took over 800 ms, though its post was taken back from the stopped combiner after 400.

**Cause,** inferred from two traces. A batch that has waited long leaves a claim behind, for the next in line. Its wait included the time that its post had lain with the combiner. Others stood back for half of that.

**Fix.** Only the time for which the batch has raced counts towards that claim.

**Test.** `no_increment_waits_for_a_frozen_combiner` and `…_a_combiner_that_is_cut_off`.

**What is left.** The second passes 10 seeds. The first still fails on its fourth, which has not been traced.
