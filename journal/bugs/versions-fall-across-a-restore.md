# Bug: versions fell across a restore

**Found by** a review of tests that had been loosened. `scenarios/restores.rs` had capped the skew of the clocks at 30 ms.

**How it showed.** With the full 2 s, a server got a lower version for a later write.

**Cause.** A [floor](../versions-across-a-restore.md#the-floor) comes from the mender's clock. The second mender's was behind the first's by more than the time between them.

**Fix.** A server that has outlived the restore knows the lost floor. It takes no map with a lower one, and pleads for a higher, as it does for the map's version. The mender then passes that floor by 2^26 writes.
That also covers a restore that undoes a `recover-map`.

**Cost.** One more map, for which that server waits.

**What is left cannot be closed.** If no server outlives the restore, nothing but the clock is left of the lost history. Nor can a server that is paused keep new ones from writing before it pleads.

**Not taken.** Waiting out the skew would add seconds to every power loss, and help only with a clock that is nearly right.

**Test.** `versions_go_on_rising_when_one_copy_is_restored_again_and_again`, with the full skew.
