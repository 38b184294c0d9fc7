# `check` missed keys amid a split

**Who found it.** CI: `an_import_has_the_index_doubled_before_it_writes` counted 19,712 keys of 20,480, while a doubling was ending. It then passed 40 times of 40.

**Cause,** by reading. The walk reads a run of slots, and then visits the buckets that are not empty. A run could have both parents and children.
If a split came in between, the child's slot had been empty, and the parent had lost the keys by its visit.

**Fix.** While a partition splits, a run ends at its first child. So the children's slots are read after all parents have been visited.

**Test.** None shows it yet. `check_counts_the_keys_that_move_between_its_two_reads` aims at that order, but passes without the fix too. So the cause is not confirmed.

**Cost.** One more read of slots for each partition that is splitting.
