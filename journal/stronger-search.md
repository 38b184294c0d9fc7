# A search that finds what a million seeds missed

## The problem
At `cd4b3cd` a million seeds passed, and then a reading found 22 faults, several of them lost writes. The search missed them because:

- **It waited for a caller to be harmed.** A rank that is given twice does harm only after three or four more coincidences.
- **It struck once at a verb, and did not follow up.** Recovery is a few verbs among thousands. And a busy bucket changes its view
  within milliseconds, so a primary that had forgotten never got to give a rank again.
- **It excused too much.** A flipped bit ended the audit of its box, turned off the check of durability, and used up the run's one loss.
- **It judged service only after everything had healed**, with meta up.
- **It never drew** hung disks, equal checksums, old counters, wrong clocks, racks, `scan` or `salvage`.

## What was added
All paths are in `crates/sim/src`. What the search knows of bytes and of the map's fields is in `anatomy.rs` and `anatomy/`.

| where | what |
|---|---|
| `audit/ledger.rs`, `lineage.rs` | Every state that a box has held, with its parent. No rank is given twice. Whatever ranks above the last committed state descends from it, also in a disk image with a good stamp. Any two voters include it. Its last evidence is not destroyed. |
| `audit/labels.rs` | A label's promise and map never go back, one ballot has one map, and an election passes on the newest. No disk is stamped before a map has judged it. Recovery waits for the third box when told to. No array is wiped while the map names it. |
| `audit.rs` | Damage is excused word by word, and durability bucket by bucket. Replicas are in three racks. |
| `faults/plots.rs` | Up to three faults at one verb, follow-ups at the verbs of recovery, and three plots whose details the dice choose. Calls are held back while a primary is mended. |
| `faults/loss.rs` | Several bits, noise and wiped words. Damage beside an old disk, as far as the fine print allows. |
| `siege.rs` | One box stays down, cut off, hung or without room, with or without meta and the mender. Two sound replicas must serve. |
| `scans.rs`, `endings.rs` | Scans are judged by the ledger. Runs beyond repair end in `salvage`. Some pools are filled to the brim. |
| `values.rs`, `anatomy/plant.rs` | Values that repeat or have equal checksums, and counters that start near their ends. |

A seed takes about 30 ms of one core.

## What it finds in the unfixed code
A run ends at its first failure, so `--waive` leaves parts out. The first table is from seeds 0 to 9,999, with the four parts of the second
waived. The second is from seeds 0 to 2,499, with one part on at a time. Failures were sorted by their message, and some of each kind were traced.

| finding | first seed | in 10,000 | shown as |
|---|---|---|---|
| A repair that is tried again | 2176 | 5 | a rank is given twice under one map |
| An active replica that missed its stamps | | 0 | Not seen as such. It needs a rank to be given twice, which fails earlier (below). |
| Damage beside an old disk | 326 | 19 | two voters lack the committed state |
| Damaged labels | 1242 | 26 | a partition is left with one array |
| A deposed leader formats | 6 | 6 | an array that the map names is destroyed |
| Noise in a segment's word | 95 | 13 | live bytes are shelved, or a shelved segment is written |
| A third replica without room | 7 | 38 | siege |
| A restarted box whose disk hangs | 422 | 55 | siege |
| A full pool refuses deletes | 517 | 18 | |
| A drain that never ends | 23 | 250 | |
| A replica does not vote at the end of its move | 3889 | 8 | siege |
| New: a box that counts as lost is wiped, though it has the last copy of a damaged bucket | 421 | 23 | the last evidence is destroyed |
| New: a hung box's label counts as fresh, so no election falls back on stamps | 1297 | 7 | siege |

| finding | first seed | in 2,500 | shown as |
|---|---|---|---|
| Ranks are given twice, by design, once a primary has forgotten | 2 | 169 | |
| Equal checksums | 4 | 55 | wrong answers |
| A clock that is an hour fast | 7 | 70 | keys expire early |
| Counters at their ends | 37 | 148 | panics, and pools that do not heal |

Out of its reach: faults of the network, the gateway and the metrics, a failed sync, an export under a fast clock, and those of limits and pace.

With every part waived that finds one of these, seeds 0 to 9,999 pass.

## Planted bugs in the unfixed code
Of the 53 bugs that only a script had caught, the search found 22, of which 12 are the mender's.
If it still finds the other 50, which was not run again, that makes 72 of 103 (70%; it was 49%), and 24 of the mender's 45. **The goal of 80% is not shown.**
The count is from several stages of this work, with only 2,500 to 6,000 seeds for each bug, and with the strongest rules waived because the unfixed code breaks them.
Two bugs of `check` were not tried, and `step-uses-newer-lease` does not build. A scan that trusts one replica's empty bucket, planted by hand, failed 21 seeds of 1,500.

## Planted bugs on the new protocol
Of the 103 bugs, 10 were dropped with their rules, and 93 were ported. With 49 for new rules that made 142. Two of the new ones were then
taken out. No seed found them, and by reading they change nothing: a step never hears a sound replica again between planning a swap and
sending it. They removed the comparison of heads in `Plan::still_holds_for` and in the scrub's `rewrite`.

| | bugs | the search finds | of the mender's |
|---|---|---|---|
| as ported, 1,000 seeds each | 142 | 87 (61%) | 33 of 66 (50%) |
| at `27e0963` | 140 | 113 (81%) | 48 of 65 (74%) |

**Scripts catch the other 27.** The search finds 112 within 3,000 seeds. One, `increment-not-claimed`, has no script and was given more: it fails
seed 4,563. Of the 27, 16 had 3,000 seeds and 11 had fewer. **The margin over 80% is one bug**, and it is gone if the two that were taken
out are counted (113 of 142). The rare ones come and go with any change of the dice. The search was strengthened with these very bugs in view.

Most of the gain is from the audit. A broken fence loses a write only after several more coincidences, so the breach itself now fails the run.

| where | what |
|---|---|
| `audit/generations.rs` | No server swaps a fenced replica in an older generation. A view begins only once a quorum is closed to older ones. No answer rests on half of a move. Every read of a head flushes it. Quarantine comes before a repair. |
| `audit/rejoins.rs` | Others confirm the term before a restarted box votes or is formatted. No disk is believed that is known to be old. A fence follows grace, and a map is staged before it is shown. The third box is waited for. One copy of a twin stays sound. |
| `recipe.rs`, `faults/plots.rs` | Some seeds aim at sweeps. A disk is rolled back during a move. Menders restart with wrong clocks. |
| `siege.rs`, `workload.rs` | `Full` is no answer if only a replica that is catching up lacks room. Watermarks are audited. |

The search still has no foreign disk, no gateway, and no demand on `status` or `check` during the storm.

All bugs are in one build, and a variable chooses among them. A build takes about a minute, so one for each bug would take over two hours.

## Wrong guesses
- Follow-ups drawn at random did not reach the repair that is tried again in 15,000 seeds. A standby took over, or a call changed the view. It took
  seeds with one mender, a calm network and calls held back.
- A server that replaces the hint beside a damaged record seemed to destroy evidence. It has built a later state on that hint.
- An image of a box seemed to threaten a commit after the replica had moved away. Only arrays that the map keeps count.
