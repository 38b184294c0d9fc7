# An export held a write that landed after its cut

**Found by** an independent test of the core.

**How it showed.** A gateway died while its commit was on a slow link to the primary. That box was paused while an export began, and ran again afterwards. The export succeeded, and held half of the transfer.

**Cause.** One box of a partition may miss the export's grace, so leases from before the announcement stay valid there. Their swaps keep nothing, and count as before the cut whenever they land.
A call ended the view of such a primary only if it had done without it. One that heard all three replicas saw nothing open, and answered.

**Fix.** The closing begins only if every box that was sent the notice has finished its grace. Otherwise the export announces another cut on the boxes that did, and the id of that cut says that it is partial.
After such a cut, a call ends any view that a box without the notice may lead, by a write on the other two. If it has not heard both, it makes the export fail instead.
A node may only not have seen a box's notice yet, so it first asks whether the cut has been made.

**Test.** `an_export_holds_no_write_that_lands_late_on_a_box_without_grace`.

**Cost.** Every get looks at the notices that its node knows, which was not measured. Beside a box that misses the grace, an export begins twice, and a third of the buckets that are read get a write.
The id of a cut has 27 random bits, where it had 29.

**Not chosen.** Calls could distrust every primary whose notice does not yet say *made*. Then each export would turn gets into writes at its start, with no fault at all.
