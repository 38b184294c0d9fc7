# `up` did not reopen a pool that had its copies

**How it showed.** Independent tests of the operator's tools damaged one region's header, or filled the disk with another file. `up` then ended, though the same pool would have served on had it been running.
A review found that it also left off a box of the map that the pool file lacked.

**Causes.** `up` asked more of a start than the pool needs. Any node's death ended it, and so did a failure to write `up.json` or `nodes.json`. And it took the pool file, which is only a way to find the map, for the list of members.

**Fix.** When it reopens a pool, `up` goes on without boxes that die, and prints their last words. It gives up at once if fewer than two are left, and otherwise at `--wait`, for only the map says who is needed.
It never touches a damaged file, which may be the last copy of a key. Its own two files are written if they can be, and `nodes.json` again until it can.
It starts each of its boxes that has a file, and stops those that neither the map nor the pool file names. To read the map first would fail where the missing boxes are its majority.

**Cost.** A drained box whose file is still there runs for a moment at each start.

**Tests.** `reopening::*`.
