# An import passes its check of the room, and then runs out of it

**Who found it.** An independent test of backups.

**How it showed.** A pool was half full, mostly with one list. An import of its own backup put the small keys back, and then failed for want of room. So did every further run.

**Cause.** The check counted the room of each replaced key as free. But a large collection gives that back only once its new value is whole.

**Fix.** Each box must also have room for the largest such collection a second time. Otherwise the import names the key, and changes nothing. To delete the old value first would lose it if the import then failed, so that is left to the operator.

**What it costs.** The sizes are estimates, so an import that would just have fitted may be refused.

**Tests.** `a_restore_that_has_no_room_for_both_values_of_a_large_collection_changes_nothing`.
