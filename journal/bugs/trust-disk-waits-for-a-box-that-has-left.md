# `trust-disk` waited for a box that had left the pool

**How it showed.** Seed 91026431 at `52bf7cc`. The search's operator trusted a box that was being drained, and never got to the next doubted disk, whose keys stayed refused.

**Cause.** The command looks five times a second for a map that has let its box in. That box was let in, emptied and dismissed between two looks. The command went on for 20 s, and then said that no mender was running.

**Fix.** A map that no longer has the box ends the wait too. It costs nothing.

**Test.** `trust_disk_ends_when_its_box_has_left_the_pool`.
