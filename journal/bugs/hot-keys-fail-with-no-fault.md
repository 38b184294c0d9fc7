# Bug: with no fault, writes of hot keys failed or ended unknown

**How it showed.** On a network with a round trip of some milliseconds and a few late frames: increments of 100 counters through 12 gateways missed their deadline, puts
ended unknown after 0.2 s, and an overloaded key left calls unknown that it could have refused.

| cause | fix | test, which failed before |
|---|---|---|
| A swap was sent however little time its call had left. | Each call has a last moment for its swap, 16 round trips before its deadline, but between a sixteenth and a quarter of its time. | `an_overloaded_key_refuses_calls_and_leaves_none_unknown` |
| A writer in doubt learns its fate from the view history, which held four view changes. Each late frame makes one. | It holds as many as the header has room for, up to 63. | `a_write_is_not_unknown_for_seven_view_changes` |
| A poster gave up on its receipt after 500 ms, and the combiner did not know when. | The order says how long the poster can wait, and the combiner gives it back by then. | `no_increment_fails_on_a_slow_and_uneven_network` |
| An increment waited for its lane until its deadline, also behind a post whose combiner was frozen. | It stops waiting while it has time to race. | `a_frozen_combiner_fails_no_increment_that_it_never_had` |
| A combiner's claim did not count the age of its posts, and a post that was not served sent its server back to racing. | The age counts. A server goes on combining, and remembers 1,024 buckets for 3 s. | the third test |
| A box had 19 lanes, so a server's posts for 100 counters took turns for over a second. | The maps give up scratch space that they never used, which makes 56. | only with real processes: 1,339 of 90,000 refused without it, and none with it |

The rate up to which no update of one key fails is in [the guarantees](../../docs/guarantees.md#limits). `no_update_fails_while_the_deadline_has_eight_round_trips_for_each_server` holds it.

| `cargo xtask sim crowd`, calls unknown and refused | before | after |
|---|---|---|
| 100 servers update one key, round trip 7 ms | 19, 60 | 0, 122 |
| 200 servers on 30 counters, one frame in 20 late | 466, 149 | 0, 0 |
| 12 servers on 100 counters at 10 ms, one frame in 10 up to 100 ms late | 1,515, 1,226 | 2, 1,473 |

**Cost.** An overloaded key refuses more calls, and sooner. A bucket whose view keeps changing has a header of up to 4 KiB. The order of a post and the layout of scratch space have changed.

**No wrong answer.** Any of a state's ancestors tell a write's fate truly, so more of them only leave fewer unknown. The margin refuses a call only while no swap carries it.
`a_hot_write_is_applied_once_if_done_and_never_if_refused` counts each server's writes under late frames, pauses and short deadlines.

**What failed.** Waiting only briefly for a lane and then racing: the racers starve the combiner, and the second crowd had 2,700 refusals. Scaling a combiner's margin by
the time that it was given: posts with little time left then ended unknown.

## Late frames deposed primaries

**How it showed.** In the last row, and more often once a write took four round trips: 1 call in 160 ended unknown. The second crowd had refusals on 4 of 36 seeds.

**Cause.** The unknown calls were writes in doubt, each of whose attempts at a committed state took 100 to 600 ms, and often lost to another view change. There were 1,700 view changes in a run, and none was needed.
A box was suspect after four round trips, on a network where every box is often later than that.

**Fix.** A node notes the longest silence of each box that has ended in an answer, and forgets it over 10 s. It suspects a box only after three times the median of those (`Context::patience`), but at most 18 round trips or half a step's limit.
One slow box cannot move that median. The time that is kept for a receipt grows with it. Tests: `late_frames_depose_few_primaries`, `a_server_that_has_met_late_frames_still_does_without_a_frozen_box`.

Two more causes showed behind it:

| cause | fix | test, which failed before |
|---|---|---|
| A sum of increments was given up at the earliest deadline of its parts, and the others ended unknown with time to spare. | Each part waits until its own. | `an_increment_is_not_unknown_for_the_deadline_of_another_in_its_post` |
| The time for the commit was set when the call began, by round trips that might since have grown. | It is worked out again before the swap. On a machine that suddenly starves, 28 of 13,000 calls end unknown and 543 are refused, where it was 88 and 237. | `few_writes_end_unknown_when_a_machine_suddenly_runs_short_of_cores` |

| 12 servers on 100 counters, one frame in 10 up to 100 ms late | unknown | refused | view changes in a run |
|---|---|---|---|
| before, 2 seeds | 239 of 38,171 | 53% | 1,700 |
| after, 20 seeds | 11 of 403,664 | 42% | 40 |

The second crowd had no refusal on any of 36 seeds, until [writes waited for the second follower](primary-gives-a-rank-twice.md#an-answer-rested-on-the-first-follower-alone).

**Cost.** On such a network a call waits for a box that is really gone for up to 18 round trips, where it was four, and it waits for late frames that it used to go around. Where round trips are under a third of a millisecond nothing changes.

**Built before, and not kept.** They treated the doubt, and not the view change that made it.

| in that crowd, of 20,000 to 23,000 calls | unknown | refused | seeds |
|---|---|---|---|
| as it was, with three round trips for a write | 25 to 58 | 6,600 to 7,800 | 5 |
| a writer in doubt backs off | 52 | 7,200 | 1 |
| it claims the bucket, ahead of all others | 31 to 45 | 7,000 to 7,800 | 5 |
| the same, and half of the timeout is kept for the commit | 0 to 5 | 15,100 to 15,700 | 5 |

**Still open.** In the few that we traced, the swap and its copies simply outlast the time that is kept for them. Keeping three eighths of the timeout left 2 of 430,000 unknown, and refused a quarter more.
Even to let that time grow with the lateness, up to a quarter, cost the second crowd hundreds of refusals on 7 of 24 seeds: posts that are given back race the combiner, until it serves none.
On a later build, 32 of about 320,000 calls ended unknown, on 8 of 16 seeds. So `no_write_ends_unknown_under_overload_on_an_uneven_network`, which allows none in that crowd, is expected to fail.
With frames up to 200 ms late it is 1 call in 100, and `no_write_ends_unknown_under_overload_on_a_very_uneven_network` is expected to fail there.

No design ends it for every network. Take the last swap that a design sends for a call, and let its frame be late until the deadline. In one run the box has carried it out, and a reader has seen the write. In another a rival's swap came first.
The server has heard the same in both, so it can say neither "done" nor "not applied". It could learn more from the other boxes only if their frames are not late as well. So it must answer late, or unknown, or never write.

## Two hot buckets shared one claim

**How it showed.** `no_write_starves_among_busy_servers_whose_puts_are_absorbed` passed on its one seed, and had updates refused on 4 of the first 8.

**Cause.** A box has 32 words for claims, and a bucket had one of them. Two hot buckets with the same word overwrote each other's claims, so that puts never stood back for the oldest update.
Besides, a batch of puts kept its age for as long as new puts replaced those that were absorbed, and so went ahead of updates that had waited far longer than any of its calls.

**Fix.** A bucket has two of the words, and takes the one where another has less to lose. A batch is no older than its oldest call. None of 20 seeds has a refusal, and the longest wait is 73 round trips on average, where it was 104. The test now runs eight.

**Cost.** A look at the claims reads 256 bytes and not 8. Three or more hot buckets can still crowd each other out, more rarely.

**Not kept.** To look for claims at every write, or to count a wait from the start of the call. Neither ended the refusals while the word was shared.

## On a machine that is short of cores

Threads that wait for a core make round trips of tens of milliseconds, so a deadline has only some fifty of them. `cargo xtask sim crowd --starved-ms` shows that, and increments are refused there as in the fault runs.

**Cause.** A post kept 20 slow round trips back from its combiner, for the wait to be claimed and for the receipt. The combiner keeps a quarter of the timeout for its commit. So it gave most posts back untried, and their posters began to race with their time nearly up.

**Fix.** If the timeout has fewer than 64 slow round trips, a post waits for four of them to be claimed, and not 16. An increment that no combiner could serve in time is then not posted, and races like any update.
To cut that wait on every network was built too. The second crowd then had up to 1,300 refusals in a run, for a post that is withdrawn races the combiner.
Test: `a_post_leaves_its_combiner_time_when_round_trips_are_long`.

| increments refused, over 24 seeds | without it | with it |
|---|---|---|
| 3 servers, round trip 35 ms | 237 of 5,178 | 13 of 5,509 |
| 6 servers, round trip 35 ms | 1,982 of 7,777 | 41 of 9,188 |
| 6 servers that wait up to 45 ms for a core | 615 of 8,941 | 32 of 9,420 |
| 12 servers that wait up to 40 ms | 883 of 19,389 | 127 of 20,162 |
| 3 servers that wait up to 90 ms | 242 of 3,694 | 361 of 3,608 |

**Cost.** The last row, where nearly every increment now races.

**Still open.** [The documented rate](../../docs/guarantees.md#limits) is too hopeful for a deadline of under about 60 round trips: with three servers at 60 ms, 1% of plain updates are refused.
`no_update_fails_among_three_servers_when_the_deadline_has_few_round_trips` is expected to fail, and so is `no_increment_fails_on_a_machine_that_is_short_of_cores`, with waits of up to 90 ms.
Keeping less time for the commit would trade those refusals for unknown outcomes. These were built, in several combinations, and each left refusals on a quarter of the seeds or more, in both crowds:
a call that is short of time claims at once, always looks for claims, or never sleeps until its turn; its wait counts from its start; it gives a claim eight round trips however little time is left.

The refusals of increments in test runs on a busy machine are taken for this issue, though those runs were not traced. The case of 100 counters and 12 gateways on real processes follows the machine's load:
4 of 90,000 were refused on four shared cores, and 9,421 with three times more work than cores.

One increment was once refused as a box and another server froze, in `chaos --homes --rounds 28 --seed 823`. That was before an increment stopped waiting behind a frozen combiner's post (the fourth cause above), which fits it.
`no_increment_is_refused_as_a_box_and_another_server_freeze` stages that for every box and server, and passes.

## The unluckiest caller starved at the documented rate

**How it showed.** A review ran 35 servers at 7 ms on more seeds than the tests do. Updates were refused on 10 of 300, and updates that read the time on 8 of 100.

**Cause.** A turn for each server takes about 180 round trips, and a call is refused after about 265. But turns were far from in order. Up to a quarter of each wait is [discounted at random](../taking-turns.md),
so a call that had waited 261 round trips stood back as if it had waited 201. And a claim that ended let in all who had waited half as long, while older ones slept.

**Fix.** The discount is taken of the time that a call has left, once that is less than its wait. A claim that ends lets in those who have waited three quarters as long.
Test: `the_unluckiest_update_has_time_to_spare_at_that_rate`, whose mean was 252 round trips and is 227.

| 35 servers at 7 ms, updates that read the time | seeds with a refusal | longest wait: mean, and worst | calls in a run | exchanges for each |
|---|---|---|---|---|
| the discount fades | 1 of 300 | 238, 268 | 1,297 | 38 |
| **and three quarters** | 0 of 300 | 231, 260 | 1,254 | 38 |
| and a writer sleeps half as long before its turn | 0 of 300 | 217, 248 | 1,308 | 43 |

Plain updates have no refusal on 300 seeds either. The order is still not strict, so these are measurements, and no bound.

**Cost.** A key with that many servers takes about 4% fewer updates.

**Not kept.** The last row. It costs a third more exchanges with 24 or 300 servers at 0.2 ms. And `a_snapshot_is_not_starved_by_transfers` failed with it, though [that load](transactions-abort-each-other.md#a-long-line-of-transfers)
has about as many refusals either way, on 4 and 5 of 40 seeds. To count a wait from the start of its call gained nothing.

**Still open.** The same runs showed that the rate is too hopeful for any deadline of under 200 round trips, and not only under 60. What is kept for the commit, and the disorder, do not shrink with the crowd.
With eight round trips each, 12 servers have about 1% of their updates refused, where it was 3%, and 20 servers have a refusal on 6 of 64 seeds. With 40 round trips more, none of 64 seeds had one, for 3 to 20 servers.
`no_update_fails_among_eight_servers_that_have_eight_round_trips_each` is expected to fail.

## A writer in doubt did not wait for its voucher

**How it showed.** In `crowd --servers 3 --depth 4 --starved-ms 90 --round-trips 10000`, a write whose swap had won ended unknown with up to a second left, on 4 of 1,500 seeds.

**Cause.** One step both found a committed state and looked for the proof. With round trips of 100 ms the first part used up the step's half second, and a voucher that was not awaited counted as missing.

**Fix.** The proof has a step of its own. None of those 1,500 seeds then shows it. Test: `a_writer_in_doubt_waits_for_its_voucher`.

**Cost.** A writer that finds no proof may wait for a frozen follower for one whole step, where it was the rest of one. A follower that takes longer than that still costs the answer.

## A third copy that is left behind

After a load with late frames, `status` may say `BEHIND` for one bucket, for a second or so. A write does without a box that is suspect, and nobody can tell a late box from a dead one. The next write or the scrub makes the copy.

## A sibling

After a crowd, a lone writer slept for the whole age of the claim that was left behind: over 1,000 round trips in 5 of 22 seeds of `a_crowd_leaves_no_long_pause_behind`.
It now looks again by the time that it would give the claim up, and all 22 take under 400.
