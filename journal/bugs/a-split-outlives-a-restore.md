# Bug: a split that outlived a restore lost keys

**Found by** an independent reading of the code, and then shown in the simulator.

**How it showed.** A server has borne a child, and has yet to drop its keys from the parent. All boxes go back to a copy from before the birth. The server drops the keys, and the child is then born without them.

**Cause.** A split carries its proof from one step to the next, and nothing tied that proof to a history. The same went for a node's memory that a doubling has been announced.

**Fix.** All steps of a split [keep to one floor](a-write-in-doubt-outlives-a-restore.md), and an announcement is remembered with its floor. The call that needed the child begins a new split. It costs nothing otherwise.

**Test.** `a_parent_sheds_no_keys_for_a_child_that_a_restore_has_undone`. Its first version passed without the fix: the parent is tried five times within six ticks, and the simulated server took longer to get its leases back. The script now has longer ticks.

The script for transactions across a restore had a like flaw. The mender aborted each transaction while its coordinator slept, so the test passed without the check of the timeline.
`a_transaction_that_sleeps_through_a_restore_is_applied_whole_or_not_at_all` holds the mender back, and fails without that check.
