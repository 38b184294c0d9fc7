# Bug: moves that waited for a dead box stopped every other rebuild

**Found by** an independent test of disks.

**How it showed.** A second of eight boxes died while the first was being rebuilt. That closed 22 partitions, as it must. Another 42 had two sound replicas, and never got a third.

**Cause.** No move begins while more than eight are under way, and those without a quorum counted.

**Fix.** Only the moves of partitions that are served count, and only those begin. That is asked of `protocol::service::serves`, so it covers a lack of witnesses too. Workers choose their tasks by the same rule.

**Cost.** When the dead box returns, its moves go on beside those that have begun since.

**Test.** `moves_that_wait_for_a_dead_box_stop_no_other_rebuild`.
