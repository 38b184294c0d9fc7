# GLIDE's scan missed half the keys when one of two gateways stopped

**Who found it.** An independent test of clients, with valkey-glide 2.7.

**How it showed.** The second gateway stopped while the scan was at the first. The scan ended with 498 of 1,000 keys, and no error.

**Cause.** A scan keeps the share that it began with. At its end, GLIDE takes all hash slots that the gateway has by then for scanned, unless `cluster_my_epoch` has changed. Gateways showed none.

**Fix.** `CLUSTER INFO` gives a part of the map's digest as the epoch. A count of changes could repeat after a restart, with another share.

**Test.** `a_gateway_that_takes_over_hash_slots_shows_another_epoch`. CI does not run GLIDE itself.

**Cost.** GLIDE scans that gateway again, so keys repeat.
