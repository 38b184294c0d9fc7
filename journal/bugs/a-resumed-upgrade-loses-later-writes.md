# A resumed upgrade lost what the old release wrote meanwhile

**Found by** an independent test of upgrades.

**How it showed.** A pool's `box0` had been drained. `upgrade --dir` was killed between its first two renames. The old release started, and took a balance from 100 to 30. The next new `up` finished the upgrade, and the balance was 100.

**Cause.** The point of no return was the move of `box0.region`, on the belief that the old `up` trips over that file. It never opens a drained box's file. Nodes that are started by hand do without any one box.

**Fix.** Before any new file enters, the pool file is renamed, and every old region gets a second name, while its own becomes a link that leads nowhere (`up/upgrade/switch.rs`). A run that finds no new region moved puts them back, and copies anew.

**Rejected.** Another first file still trusts the old `up` to trip. A plain rename leaves names vacant: old boxes then make empty regions, and the old mender formats those, after which the files that are aside count as old disks. With a link in the way, the old pool only sees a box that is down.

**An independent test of the fix** killed it past the point of no return, and unpacked a copy of the old directory over it. The next run still deleted those regions. It now refuses, and says how to keep either pool (`an_old_pool_that_was_put_back…`).
It also found that a hard link of the pool file fails for a user who may only read it. So that file is renamed.

**What stays.** Files outside the directory are never touched, for they may be read-only copies. If most boxes lie there, the old release can be started on them by hand with another copy of the pool file, as it can after an upgrade that has ended.

**Test.** `a_switch_that_is_killed_at_any_step…` stops the switch at each step, writes to every old region that can be opened, stops the next run at each step too, and compares all files. It fails if the regions are not retired.

**Cost.** About ten more directory syncs. The directory's file system must have hard and symbolic links.
