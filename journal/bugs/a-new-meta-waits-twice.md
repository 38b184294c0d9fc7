# Writes were refused just after meta had come back

**Found by** `without_meta_writes_live_off_the_free_list…`, once in seven runs, on a busy machine. A put was told that room was still being reclaimed.

**Cause,** by reading. A new meta waited a second for the old one's slot, and then a second for a dead gateway's lease. A put that began with the first wait saw the heartbeat, hoped, and ran out of time.

**Fix.** A meta that has to wait for the slot runs a grace meanwhile. A standby that takes over much later still waits twice.

**Test.** `a_new_meta_waits_for_the_old_one_and_for_dead_servers_at_once`. The trap of `meta_stuck_before_freeing` took that grace for a sweep's, and now waits for the heartbeat first.
