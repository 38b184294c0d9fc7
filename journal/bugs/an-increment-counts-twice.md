# An increment counted twice

**Who found it.** A search of 100,000 new seeds at `3dc6bc5f`. Seeds 130,035,368, 130,054,680 and 130,075,364 were not linearizable. The last was traced to the end. The other two have its signs: a counter that a combiner has raised once too often.

**How it showed.** A counter at 403 got two increments of 100, and ended at 703. In the script, 915 acknowledged increments made 926.
It takes a combiner that is held up for a quarter of a second, and no lying medium. `a151d91d` does not have it: it came with [taking posts back](a-claim-outlasts-a-stopped-combiner.md), and CI's 10,000 seeds never met it.

**Cause.**
1. A poster takes its post back from a stuck combiner, and puts its next one in the same word. The combiner claims that too, and has both in one batch.
2. It CASes one permit in for both. The old post's CAS fails, and the new one's wins. The attempt then ends early, for want of a segment, and nobody looks at the answers.
3. The next attempt expects that permit for both. The old post comes first, finds it, and wins. So the increment that was taken back is applied, and its poster applies it again.

**Fix.** A combiner keeps the answer to every CAS for a permit, and swaps only if all have won. The old post can still take the word from the new one, but then both are given back.

**Test.** `an_increment_that_is_posted_again_counts_once`, which failed before. Two earlier versions passed without the fix: their outages were so long that the calls were refused first.

**Cost.** No verb more. No model has the combiner, which is how this got in.
