# A server that outlived a restore served values from before it

**How it showed.** All boxes were put back to an earlier copy, as the mender advises. A gateway that kept running refused every call until the map's version had passed the one that it knew. Then it answered from its cache, over newer writes.

**Cause.** A restore gives ranks and versions a second time. The cache goes by rank, and a node takes only a map with a higher version.

**Fix.** A cached value counts only until the server next claims a lease, and no restore leaves a connection whole. A server that finds a box open under a boot which its own, no older, map does not know accuses the box with that map's version.
The mender's next map is above it. Test: `a_server_that_outlives_a_restore_serves_what_was_written_since`, once with a map that stays behind and once with one that overtakes.

**What it cost.** Each reconnection to any box empties the cache. After a restore, the boxes may catch up twice.
