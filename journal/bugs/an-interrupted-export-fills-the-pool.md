# An interrupted export filled the pool

**Found by** an independent test of backups.

**How it showed.** After Ctrl-C or a kill, writes got `OOM` for up to 10 s in a pool that had room.

**Cause.** Only the export watched the room. Its notices outlived it by two looks, 5 s apart, and meanwhile every write kept what it replaced.

**Fix.** The rule has moved to every node. Eight times a second it reads the notice and meta's outlook. Below an eighth of the room that it first saw, it removes the notice from all boxes, whether the export is alive, paused or dead.
A box that had less than a segment of room from the start ends no export in that way. A beat that has stood still for 5 s ends one too.
On SIGINT and SIGTERM the export takes its notices back itself, as it already did when its file could not be written.

**Rejected.** A shorter patience: it would end exports whose disks stall, and a small pool fills in any time.

**Cost.** While an export runs, each node reads two words from each box eight times a second. An export that is paused is given up after 5 s, where it had 5 to 10. One that was started with SIGINT ignored now heeds it.

**Tests.** `an_export_that_is_killed_costs_no_put_its_room`, `an_export_that_is_interrupted_takes_its_notices_back`.
