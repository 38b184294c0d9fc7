# A write that waited lost its time to live

**How it showed.** `SET hold new PX 100` waited for a paused transaction, was acknowledged, and its key was gone at once.

**Cause.** The gateway's plain `SET`, and the library's `put_expiring`, `put_if` and `expire`, fixed the deadline before the call began. An update did so in its run, but could be paused between that and its swap.

**Fix.** All carry the time to live into the run that counts. A run that has used the time is made again if that is older, when the swap is ready, than the time after which a box is suspected. A second run gets longer,
up to 1 s, in case it is slow itself.

**Test.** `a_time_to_live_runs_from_when_its_write_takes_effect`.

**Cost.** A slow update that uses the time runs twice.

**What is left.** A box has no clock, and the deadline is in the record that the swap publishes. So the time that the swap spends on its way is lost, whatever the design.
