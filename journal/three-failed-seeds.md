# Three seeds that failed at `2e3d8329`

None was a wrong answer. They replay only with that commit's dice, so each has a script.

| seed | cause | cure | script |
|---|---|---|---|
| 140,017,810 | A false alarm. The replica had caught up beside both others, while a witness with no replica was down. | [Another audit](audit-of-activations.md). | `a_disk_that_has_caught_up_everywhere…` |
| 140,053,464 | Two faults lost a bucket that had none of the keys. The search's operator salvaged only after a get had failed, so a move waited for ever. | It salvages whatever `check` calls lost. That also demands of more runs that no bucket is lost which was never damaged. | `the_operator_salvages_a_lost_bucket…` |
| 140,074,569 | `trust-disk` waited 2 s for a hung box three times over, and the pool opened after 7.7 of the 8 s allowed. | A command waits once for a silent box. | `trust_disk_waits_only_once…` |

Each stage of a look at the boxes had a timeout of its own: reading the label, reading the notes, and giving the lease back. `trust-disk` also looks twice.
Now one watch hangs up on a box that has been silent for 2 s, which ends all that waits for it, and the command does not call that box again ([`dialler.rs`](../crates/mender/src/admin/dialler.rs)).

**Not taken:** to shorten the timeouts, which would give up on distant boxes, or to allow the siege more time.

## Two more of the operator's kind

Seeds 770 and 8040 failed at `9deecd10`, again because a lost bucket was never salvaged.

- In 770 a rebuild needed slots on a box that could not be widened, for it had a lost bucket of another partition. The operator waited for every partition to have three replicas. It now salvages what `check` can judge meanwhile.
- In 8040 an old disk was kept out beside two lost buckets. The operator's only `check` found their damage and called neither lost. A second one, a second later, did. It now checks again while damage is reported and the pool does not heal.
