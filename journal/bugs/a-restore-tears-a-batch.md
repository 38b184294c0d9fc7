# Bug: a restore tore a pipeline's batch

**Found by** the first script that restores the boxes amid a batch.

**How it showed.** The copy was from between a batch's commit and the write that applied one of its legs. The gateway outlived the restore. Afterwards one key of the batch was there, and the other was not.

**Cause.** A batch applies its legs before it answers, and then tidies up only those that have failed. In the new timeline it read its decision again, as it must, but still knew of no leg that was left.
So it removed the restored decision, and the restored intents counted as those of an aborted transaction.

**Fix.** In another timeline a coordinator goes through all the tags that its decision names (`Errand::follow`).

**Test.** `a_batch_that_sleeps_through_a_restore_is_applied_whole_or_not_at_all`.
