# Bug: an earlier release's disk undid writes after a restore

**Found by** an independent test of [lineages](a-disk-from-before-a-restore-returns.md).

**How it showed.** An earlier release was stopped while a box caught up. The pool was restored, upgraded and written. That box then started on its former disk, and 298 to 300 of 300 gets answered with what the restore had given up.

**Cause.** That release's maps have no lineages. So the label named no boot for a box without an active replica, and nothing disowned the disk.

**Fix.** Where a map has no lineage for such a box, its fences show whether the box was opened, as they did before. A disk that such a release left before its first fence is [told by its floors](a-disk-from-before-a-restore-returns.md#where-boots-do-not-tell).

**Test.** `a_disk_that_an_earlier_release_left_catching_up_undoes_no_write_after_a_restore`.
