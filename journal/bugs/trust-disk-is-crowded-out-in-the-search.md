# False alarm: three `trust-disk` commands crowded each other out

**Found by** the search, with seed 130099237 at `3dc6bc5f`.

**How it showed.** All boxes of a pool with no witness-only box had restarted, and one's disk then hung. Keys were still closed when the siege ended, after 8 s. Nothing was lost.

**Cause.** Such a pool waits for `trust-disk`, as it must. The search's operator ran three of those at once, on boxes with eight lease slots for six nodes and these commands. They revoked each other's leases, and each look waited 2 s for the hung box.
Two left their word after 4.5 s. The one for the second replica's box never did, and the operator tries again only when all three have ended. The trace does not show its error.

**Not changed.** The search is as it was, so a seed may fail in this way again. There is no script for it.
