# Tests, audits and promises that had given way

While witnesses were built, twenty checks were weakened, most of them just after they had failed. A review of the history listed them. Somebody who had written none of the changes then put each strict form back, and ran it.
"Expected failure" means that the strict form fails, and now stands beside the test that passes. Those bugs are in [the known issues](../docs/known-issues.md).

## Those that could hide a wrong answer

| commit | what gave way | outcome |
|---|---|---|
| `21e57566` | Four tests of a lone fast clock ran only on hosts that call it unsynchronised. | Two pass with a synchronised one too. Two are expected failures: [see below](#what-no-clock-can-show). |
| `079125e6` | Three promises were narrowed. | All three narrowings are struck. The export's was [fixed](bugs/export-holds-half-a-transfer.md). A listing by an old list of gateways, and a disk that goes back under open connections, are expected failures. |
| `ce6e7c63` | A test of scripts in transactions "nearly always" passed. | [Traced and fixed](bugs/a-slow-transaction-forgets-its-own-script.md). |
| `fcd5e871`, `2159bb95` | The audit of securing skipped boxes whose lists were changing, and watermarks. | It demands exposure by the former list of a joint map, and by the only list of a new series. Watermarks stay out: one is no answer, it covers no later view, and the read that it covers is audited. That is by reading. |
| `810ef896` | The ledger took back any commit that an unexposed disk had lost. | It keeps those whose version a caller was told. An answer with no version, such as a plain put's, is still judged only by the history. |
| `337844dd` | A restarted box of a bare pool had to wait only for witnesses that held the replica. | It must wait for both listed witnesses. The change had also counted every voter that was no witness as heard in an election, which is undone too. |
| `6c70ad80`, `b118f87c` | Searches of an unnoticed old disk beside a move, a restart or stale states were dropped. | Each is searched to the end with one write, and passes: 1.9 million, 1.4 million and 45,000 worlds. Two walks with three writes, one with restarts and one with stale states and damage, passed 300,000 worlds each. |
| `62688c30` | Restores were tested with 30 ms of skew. | The full skew is back, and [its bug](bugs/versions-fall-across-a-restore.md) has a file. |
| `21e57566`, `0e31de95` | A hold could last longer by any doubt that its server reported. | The doubt may not exceed the distance between the slowest and the fastest simulated clock. In a sale with clocks an hour off that is still wide. Both seeds are pinned. |
| `10c4c75a`, `a3630bf5` | Two rows of untraced failures were deleted. | They are open again in [TESTING.md](untraced-failures.md). "A server uses a freed array" did not show in 10,000 seeds, and its cause is unknown. |

The stricter audits passed seeds 0 to 9,999 on the store of `750bf086` with the fix for holds, so they had hidden nothing there. None has a planted bug that only its stricter form would find.

## The others

| commit | what gave way | outcome |
|---|---|---|
| `7258fbfc`, `51e0fe59` | A bare pool that restarts with one empty disk waits for `trust-disk`. | The narrowing is struck, and it is an expected failure. To count the empty box as heard would open the pool. But that box may only have started without its disk, and another be old. |
| `8c3c1c0f`, `12ef9746`, `21a84073` | The search's operator trusts disks unasked, which exempted them for good. | The exemption needs the operator's word to reach the box, and ends with that boot. The operator still acts unasked: see below. |
| `a3630bf5` | The limit on hot puts became an expected failure with no ceiling. | At `750bf086` the p99 was 21.7 to 24.6 round trips on 11 seeds and 32.5 on one, against 21. It has since fallen, and the test is plain again, but on the median of seven seeds. A second test has a ceiling. |
| `a151d91d` | The clients' scripts got a timeout of 20 s. | All have the default again. Django's passed 11 of 11 runs on a busy machine. Its transactions on up to 2,000 tags take up to 0.5 s there, and were not made faster. |
| `44ca9675`, `51e0fe59` | A get from one follower beside a full one may be refused. | An expected failure. If the writer lived to answer, the get is served, which has a test now. |
| `44ca9675` | After noise in the notes, a put could end in any way. | It does end unknown: an expected failure. The server meets the noise only after its swap. |
| `8a8fa70a` | A dying export ran beside no transfers. | Three servers make transfers again, and none fails, on 40 seeds. |
| `1cf72026` | Two planted bugs lost their entry or their script. | `term-not-in-catalog` is back, and seed 0 finds it. `commit-note-not-flushed` has a new script. The whole table has not been run. |
| `00c7270c` | Two drains had 1 s, and got 5 s each. A restart costs one more generation. | They take 3.82 s together on each of 40 seeds, and now have 4.5 s. The generation is that of a belief, which [safety needs](witnesses.md#what-the-models-found), and the count is still exact. |
| `515f256c`, `52b17a6a`, `5952ce4d` | Traces run without reports and the light scrub. | A trace is compared line by line, so it cannot have a race. A new script runs all three under the audits. It demands a right repair, and does not count the writes. |

**An operator who acts only when `status` asks** failed 3 of 1,000 seeds at `750bf086`, and was not kept. In 654 and 702 a disk hung, so the two commands took most of the siege.
Seed 489 is a bug. Drains had left a voter without replicas a list of two, and one of those came back empty. No mender was elected, with all boxes up, and `status` named no remedy.
By reading, it asks only for disks whose replicas wait, and not for those whose votes are needed.

## What no clock can show

We attacked [the arguments](bugs/one-wrong-clock-deletes-holds.md#what-no-design-can-do) that no design avoids these.

- **A lone wrong clock is believed in the end.** That holds: a pool that has stood still reads the same bytes, and doubt must end by itself.
- **A pool's only machine is believed at once after a reboot, if its host calls it synchronised.** That is a choice. A probation would save holds of up to 10 minutes from a lying time service,
  and would refuse `TIME` and `TTL` for up to 10 minutes after each ordinary reboot. Another test forbids that, and the two scenes differ only in how long the gap is. We left it.
- **After a step forward, holds of over 10 minutes end early.** The argument holds only for this format. If a deadline said whether it was a time to live, those could stay on the clock that set them.
  They would then end late after a pause of the machine, which looks the same.
- **A pause of all clocks, while no other machine runs,** leaves no trace that any node could read. That holds while boxes have no clocks.
- **A time to live loses its swap's transit.** It counts from a moment during its call, which is what is promised.
- **A hold that is taken in doubt lasts too long.** That holds in a tie. It did not hold where a majority was about to decide, [which is fixed](bugs/holds-in-flight-take-a-wrong-clock.md).

## Fixes that had no test

Each test below was seen to fail with its fix taken out.

| commit | the mistake | test |
|---|---|---|
| `7a4de1c6` | Leases outlived a format. | `no_lease_outlives_a_format` |
| `52b17a6a` | Replicas got in before their heirs. | `…wait_for_heirs_that_are_between_two_sessions` |
| `52b17a6a` | A clock that was set twice shortened a hold. | `a_new_node_whose_clock_is_set_twice…` |
| `62688c30` | A new pool's disks knew no time. | `the_disks_of_a_new_pool_learn_the_time_at_once` |
| `a907994b` | A commit note died with its writer. | `a_write_is_read_from_one_holder…` |
| `9d2aae78` | A hung witness voided passes. | `a_witness_whose_disk_hangs…` |
| `9861850c` | `trust-disk` was refused beside a hung disk. | `a_disk_is_trusted_while_the_third_hangs` |
| `00c7270c` | A get circled, and a reconnection cost a belief. | Older scripts find both, and planted bugs name them. |
| `cb5a4d0d` | A get was answered after its deadline. | `a_get_ends_by_its_deadline_though…` |
| `9b322fd7` | An absorbed put retried until its deadline. [It still did.](bugs/an-absorbed-put-is-absorbed-again.md) | `a_put_runs_again_if_the_one_that_absorbed_it…` |
| `62688c30` | A late voucher counted as missing. | `a_writer_in_doubt_asks_again…` |
| `9e4f4a2f` | A drain gave the votes to unchecked disks. | `a_drain_leaves_the_votes_to_no_bare_majority…` |
| `9e2ee48b` | Lost notes began no new series. | `disks_whose_notes_are_lost…` |
| `9e2ee48b` | A drained witness left disks that needed it. | `a_drained_witness_stays…` |
| `c182cb12` | A deposed mender waited up to twice as long as it must. | `a_deposed_mender_takes_over_soon…` |

No script was tried for the other changes of `00c7270c`, or for two of `9e2ee48b`: securing beside a move, and checking a box again after its witnesses have failed a round.

The combiner's permits had masked two planted bugs, `stub-not-claimed` and `receipt-on-one-box`: their script passed. A permit needs the stub too, and leaves a draft of the receipt on both boxes.
Each bug now removes both guards, and is found. `increment-not-claimed` was still found.

## A second review, of `750bf086` to `218921e7`

The reviewer had written none of these changes.

| change | as strict as before? | outcome |
|---|---|---|
| The model of commit notes: the deep search lost a view. | No. | It is back. With the two changes below, three writes and three views pass in 91,930,762 worlds. |
| The same model: a stale read counted only after its reader had left notes. | No. A server that remembers a rank as secured leaves none. | The former check fails, also where the code does ask the notes. It is back for the ancestors of the committed state, and passes. Its counter-example with twins led to [three wrong answers](bugs/equal-ranks-pass-for-three-copies.md) in the code. |
| The same model: a step did at once what changed nothing, "for later it could only fail". | No. A note that objects may later be past the state, and a copy may be needed once its slot has gone back. | Both now wait. The small search passes in 8,782,078 worlds, where it had 5,082,923. All seven omissions are still found. |
| The audits of labels, of securing and of holds, and the ledger | Stricter, by reading. | One exemption is new: a map may keep one replica. Only the scripts that give up two boxes set it. |
| The scripts of clocks and of exports | Stricter, by reading. | Each former case still runs, with the same demands. |
| The fault runs' proxy | Yes, by reading. | A cut holds the same bytes. Only the new run sets a lag. |
| The refactored scripts in `hot.rs`, `answers.rs` and `gaps.rs` | Yes, by reading. | The former tests excuse no more refusals than they did. |
| The planted bugs | All but two. | None was removed, and the other edits follow the code. `stub-not-claimed` and `receipt-on-one-box` each remove two guards, so nothing notices the loss of one. For the first we ran all three forms, and its script passes with either guard alone. |
| `a_box_that_restarts_voids…` struck its source earlier. | No. A source that restarts amid the last surveys was no longer tried. | The former test was wrong: on seed 5 the catch-up ends first, which saves a generation. Both times now run, each with an exact count, and pass on 40 seeds. |
| `puts_do_not_sleep…` took a median. | No. | Seed 0 must keep the limit again, and takes 19.0 round trips of 21. Four seeds of 20 do not: 21.1, 21.2, 21.6 and 29.1. That is an expected failure, `hot_puts_keep_their_limit_on_every_seed`. |
| A crowd's servers tried three times to connect. | No. That would hide a failed start in any crowd. | They do so only where a round trip can outlast the simulated limit on a greeting. |
