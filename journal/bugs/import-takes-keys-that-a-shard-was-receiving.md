# `import` takes keys that a shard was still receiving

**Who found it.** An independent test of what the code assumes of other programs.

**How it showed.** A Valkey 9 cluster was saved during `CLUSTER MIGRATESLOTS`. The receiver's early copies overwrote the owner's keys, and over 400 of 2,000 sold seats were free again.

**Cause.** The note that lists the slots being imported was read past.

**Fix.** Such a snapshot is refused. To leave those keys out would be right only if the owner's snapshot was saved before the slots changed hands, and neither file tells.

**What it costs.** The shards must be saved again. A slot that moves wholly between two snapshots leaves no trace in either, and the manual says so.

**Tests.** `a_snapshot_of_a_shard_that_was_receiving_slots_changes_nothing`.
