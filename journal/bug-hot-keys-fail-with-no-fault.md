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

The rate up to which no update of one key fails is in [the guarantees](../docs/guarantees.md#limits). `no_update_fails_while_the_deadline_has_eight_round_trips_for_each_server` holds it.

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

**Still open.** The last row. A swap that has left cannot be called back, so if its answer and a view change take longer than the margin, the outcome is unknown. Margins of 12, 16 and 24
round trips gave 31, 15 and 11 of 14,500 with the old lanes, and a longer one refuses more calls that would have been done. No margin ends it on a network whose delays have no bound.
`no_write_ends_unknown_under_overload_on_a_very_uneven_network` is expected to fail.

We traced its unknown calls. They are writes in doubt, each of whose attempts at a committed state takes 100 to 600 ms on that network, and often loses to another view change. These were built, and none was kept:

| in that test, of 20,000 to 23,000 calls | unknown | refused | seeds |
|---|---|---|---|
| as it is | 25 to 58 | 6,600 to 7,800 | 5 |
| a writer in doubt backs off | 52 | 7,200 | 1 |
| it claims the bucket, ahead of all others | 31 to 45 | 7,000 to 7,800 | 5 |
| the same, and half of the timeout is kept for the commit | 0 to 5 | 15,100 to 15,700 | 5 |

No design ends it for every network. Once a swap has left, its caller can be told neither "done" nor "not applied" until some box answers, and any margin can be outlasted. Passing a contended key's writes to one gateway would only make it rarer.

## On a machine that is short of cores

Threads that wait for a core make round trips of tens of milliseconds, so a deadline has only some fifty of them. `cargo xtask sim crowd --starved-ms` shows that, and increments are refused there as in the fault runs.

**Cause.** A post keeps 20 slow round trips back from its combiner, for the wait to be claimed and for the receipt. The combiner keeps a quarter of the timeout for its commit. So it gives most posts back untried, and their posters begin to race with their time nearly up.

**Built, and not yet kept.** A post waits to be claimed for at most a sixteenth of the timeout, or four round trips if that is more. An increment that no combiner could serve in time is not posted, and races like any update.
The figures are from when a write took three round trips. With four, this change had one update refused in `no_write_starves_among_busy_servers_whose_puts_are_absorbed`. That was not traced.

| increments refused, over four seeds | without it | with it |
|---|---|---|
| 3 servers, round trip 35 ms | 49 of 1,011 | 0 of 1,015 |
| 6 servers that wait up to 45 ms for a core | 84 of 1,632 | 0 of 1,647 |
| 12 servers, round trip 40 ms | 1,395 of 2,459 | 183 of 2,976 |
| 12 servers that wait up to 60 ms | 918 of 1,905 | 302 of 2,278 |

**A second cause.** The last three rows are overload by [the documented rate](../docs/guarantees.md#limits). But that rate is too hopeful for a deadline of under about 45 round trips: with three servers at 60 ms, up to 5% of plain updates are refused.
`no_update_fails_among_three_servers_when_the_deadline_has_few_round_trips` is expected to fail, and so is `no_increment_fails_on_a_machine_that_is_short_of_cores`, with waits of up to 90 ms.
Keeping less time for the commit would trade those refusals for unknown outcomes.

## A sibling

After a crowd, a lone writer slept for the whole age of the claim that was left behind: over 1,000 round trips in 5 of 22 seeds of `a_crowd_leaves_no_long_pause_behind`.
It now looks again by the time that it would give the claim up, and all 22 take under 400.
