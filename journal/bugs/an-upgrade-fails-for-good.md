# An upgrade failed run after run

**Found by** an independent test of upgrades. There were three causes.

| how it showed | cause | fix | test |
|---|---|---|---|
| A pool that was 79% full did not fit in boxes of the same size. | During a slow copy the new pool looks empty, so the mender doubled the index into the room of the keys. | The copy holds the index at the old one's size, as `import` does. | `the_index_does_not_outgrow_the_old_one…` |
| "The new pool answers otherwise than the old", with holds that were ending. | The mender's clock was 1 s ahead, within the tolerance, and it deleted holds that the command took for live. | A key may be absent once its deadline is within the tolerance. It counts as expired. | `holds_that_a_mender_with_a_slightly_fast_clock…` |
| After `sudo ppool upgrade`, the pool's user could not start it. | The new files were root's. | They go to the owner of `up.json`. | `an_upgrade_by_root_leaves…` |

**A wrong first test.** It froze the copy for 4 s, and passed without the fix. The mender does not double within 5 s of letting a box in, and a copy fills one partition after another, so its samples looked empty.

**An independent test of the fix** restarted the new boxes between two runs, so that they forgot the limit. In 2 of 4 tries the index then doubled while the second run deleted the first one's keys. The limit now covers that too.
Between such a restart and the second run nothing holds the index, as for `import`.

**Cost.** None measured.
