# An export of a full pool took the room that deletes need

**Found by** an independent test of backups.

**How it showed.** While an export of a full pool ran, writes that shrank a value got `OOM`.

**Cause.** Such writes may use the reserve for deletes, because they free more than they take. But during an export they keep the old value. The export gave way only below an eighth of the room that it had begun with, which was none.

**Fix.** A write that would keep something, and finds no room short of that reserve on too many boxes, removes the notice and keeps nothing. So it works even if the export is paused. The export fails, and says that room has run out.

**Test.** `an_export_leaves_a_full_pool_its_reserve_for_deletes`.

**Cost.** The export of a full pool fails once what has been kept for it fills the reserve for repairs.

**Why that stays.** A key that changes before the export has read it has two values, and a full pool has room for one. So either the write is refused, or it waits for the export, or the export fails. Only the last breaks no promise.
Keeping nothing for partitions that have been read would about halve the need, and was not built. Expected to fail: `a_full_pool_is_exported_beside_puts_that_shrink_its_values`. Beside puts that are refused, a full pool is exported (`…_beside_puts_that_it_refuses`).
