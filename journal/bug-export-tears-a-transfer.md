# An export held half of a transfer

**How it showed.** With transfers running and no fault, accounts restored from an export had a total that they never had.

**Cause.** The export wrote each bucket as it was when its turn came.

**Fix.** The export posts a notice in the boxes' scratch space. A coordinator reads it after its last intent and before its commit, and then marks its tags.
The export waits out the intents that it finds, and reads marked tags again until no new mark has come. `client/src/export.rs` has the argument.
It rests on order alone: the hold that lets the export finish is advice, so no clock and no pause can tear it. If notices are lost on two boxes of a partition, the export fails.

**Tests.** `scenarios/exports.rs` in the simulator, with three planted bugs, and `backup::an_export_keeps_each_transfer_whole`.

**Cost.**
- Every transaction across tags that writes takes one more round trip, also while no export runs. During an export it takes three more, and may wait once for a hold, up to a quarter of its timeout.
- An export can now fail: under faults on two boxes, beside another export, or if it is outrun. It needs disk space for two copies, and memory for each tag that it reads again.
- 32 KiB of each box's scratch space. All servers must have this release, for an older one leaves no marks.

**Not chosen.**
- Walking again until nothing has changed never ends under load, and a hold for a whole walk is too long in a large pool.
- A coordinator that looks for the notice when it begins, or learns of it by the epoch, saves the round trip. But it may pause after that, so the export would need grace on every box.
- A bitmap of marks cannot overflow, but in a large pool each bit stands for thousands of buckets, and all are soon set.
