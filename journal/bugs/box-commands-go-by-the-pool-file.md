# `drain-box` and `add-box` said that they were done, and were not

**Found by** two independent tests of the operator's tools.

**How it showed.** With an old pool file, `drain-box` said "can be switched off" of a box that held 64 replicas. `add-box` with a corrected rack succeeded and kept the wrong one. It also accepted a box that was leaving.
After three boxes were added with one copy of the file and three drained with another, the "updated" file listed no box.

**Cause.** The pool file decided whether a box was witness-only, and got only each command's own change. The mender took any known address for a granted request.

**Fix.** One path serves both roles, takes the role from the map, and writes both lists of the file from the map. A box has left when the map has it in neither role. A request to add a known address is refused unless its role and rack agree and it is not leaving.

[`up` made the same mistake](up-does-not-reopen-a-pool-that-has-its-copies.md) with a box of its own that its pool file lacks.

**Tests.** The three of `commands_run_again.rs`.

**Cost.** A rack cannot be corrected in place: drain the box, and add it anew.
