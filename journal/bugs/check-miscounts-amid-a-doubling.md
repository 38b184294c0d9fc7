# `check` miscounted keys while the index doubled

**Found by** independent tests of calls and of the operator's tools: up to 40,297 of 40,000, and also too few.

**Cause.** It added up buckets. A key can be in a parent and its child at once, or move while the walk is between them.

**Fix.** `admin/census.rs` counts a parent's leaving keys only if their child turns out unborn and lacks them. A partition's walk begins again if its level changes. To count each key only in its home would miss those of unborn children.

**Test.** `check_counts_each_key_once_at_every_step_of_a_split`.

**Cost.** Up to 8 bytes for each key that has still to move, in 16 partitions at a time.
