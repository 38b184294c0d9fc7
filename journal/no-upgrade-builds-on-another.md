# No run of an upgrade builds on another

## The problem

A second run of `ppool upgrade` deleted the first one's keys, and then copied. That took [two](bugs/a-repeated-upgrade-brings-keys-back.md) [rounds](bugs/an-overtaken-upgrade-still-writes.md) of fixes, and one hole stayed, by reading:
the first run's last swap lies on its primary alone, the second run's scan does without that box, and a later step commits the key. Deleting can only remove what a scan shows.

## Options

| | why, or why not |
|---|---|
| Refuse a pool that has the mark, and ask for new files | It needs no code. But the manual promises that a run may be killed and repeated, and new files mean a visit to every machine. |
| Write to every bucket, so that no view is left open | It closes this hole, and keeps the revoking of leases that fences a paused run. |
| A new history, as `ppool restore` stamps | A history makes other disks count as empty. It does not empty the disks that get it, and a paused run would follow the pool into it. |
| **Format the boxes anew, with a new pool id** | Nothing of the first run is left, and every checksum and node tells the two pools apart already. |

## What it took

- **The mark is abandoned first,** by one conditional write. Otherwise the first run could end between the second one's look and its format, and the pool be in use by then.
- **Menders run meanwhile,** and one that cannot be elected takes the mender's slot several times a second. So the format runs under an ordinary lease slot, on which all such commands agree, and only the labels need the mender's.
- **A killed format must be known for one.** The mark is gone with the pool, so a record in the place of each label says which pool was erased.
- **A late first run must not put its mark** into a pool that another run has filled. It now watches the absent key, as `WATCH` does, where it used to compare its leases.

**Wrong guess.** We took a new pool id to fence the old pool's nodes by itself. They tell another pool by a box's new boot, and these boxes do not restart. A server whose map had the higher version would have taken a lease, and written by the old geometry.
So the new pool's first map leaps above the old one's, which makes every node fetch it. Meta also reads the map again once it has its slot. A run opens new servers for each pass, so each checks the pool's id.

**What failed.** The first version waited for a mender only after a format of its own. A run that was killed just after it had closed the boxes then made the next one fail with "it is not open".

## Cost

A second run needs every box, and a mender to open them, which took about 3.3 s in the tests because the deposed mender stands by first. A first run no longer needs every box.
The deletes, `leases.rs` and the taking over of the mark are gone, and `admin/renew.rs` is new. So the code is not smaller.

**Tests.** `a_second_run_that_is_killed_at_any_step…` and `a_second_run_that_is_overtaken_at_any_step…`. The swap that lies on one box was not staged: `a_second_run_drops_the_keys…` demands a new pool id instead.
