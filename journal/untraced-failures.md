# Failures that nobody has traced

The bugs that we know of are the [known issues](../docs/known-issues.md), most with a test that is expected to fail.
These failures have no such test, and none is known to be a wrong answer.

| what happens | seen in | cause |
|---|---|---|
| Eight of the fault runs in `cargo test` refused calls, mostly increments, and one missed the limit on a hot get's cost. | once, when all 17 shared a small part of a machine with three times more work than cores | Those runs were not traced, and pass with their share of the cores. Refused increments on such a machine are [a known issue](bugs/hot-keys-fail-with-no-fault.md#on-a-machine-that-is-short-of-cores), with a test. |
| `a_gateway_that_is_stopped_answers_what_it_has_been_sent` lost its connection. | once, on a machine with four times more work than cores | The gateway's log shows that its ten seconds were up. The test's 300 writes take a third of a second, and on a starved core they go on steadily until that limit. |
| `a_script_finds_many_keys…` ran out of time. | in two of three runs with three test programs on the same cores, and never at CI's share | Intents on 512 keys of one bucket cost quadratic time, and the gateway's thread then loses its leases again and again. |
| Two of the fault runs in `cargo test` refused six calls, after a box thawed and after one came back old. | once, at `9494682`, beside the check of the promises and other load | Both were within the same five seconds, in which the median call of either pool took 100 to 300 ms. Not traced further. |
| Four tests of `pool` ran out of time: `django_redis`, `the_index_does_not_double_into…`, `folds_of_large_values…` and `nobody_sees_a_later_write…`. | on a machine that was also compiling: all four once, and the first and third again | Not traced. |
| The random search said "a server uses an array that has been freed". | while witnesses were built; no seed was kept | Not traced, and not seen since. |
| Four of five fault runs refused calls, also in a round with no fault. | with four times more work than cores | Load has not been told from a fault of the witnesses. |
| `large_values_are_fetched_a_few_at_a_time` had a bystander's `STRLEN` refused. | in two of three runs with three test programs on the same cores, and never at CI's share | It waits behind 900 large reads, for 30 s. |
| `no_write_lands_that_was_given_up_while_the_boxes_were_slow` found a key deleted. | once, at a load of 100, and not in eight more runs | Not traced. A guess: a child that another test was starting still held the socket, so the close came late. |
| `a_box_is_added_and_drained_amid_other_faults` had 56 calls refused and 5 unknown beside a dead box. | once, in CI at `33d6d2d8`, beside builds, at a load of 116 | Its slowest call took 1.9 s. Not traced further. |
| `a_put_that_stands_back…` does not set its scene on seed 16, and `parked_replies_leave_most_of_the_pools_room…` fills a bucket on seed 10. | with `SEEDS=40` and `SEEDS=12` | Not traced. Both pass on the seeds that they run. |
| `no_write_starves_among_busy_servers…` had 11 of 20,429 puts fail. | one seed, at `ff6cee07` | Not traced. It passes since a put loses ten races before it is posted, and not eight. That is a tuning, and may only have dealt other dice. |
| `a_crowd_is_served_in_turn` meets no overload. | one seed of 24, and none of those that it runs | Not traced. All 1,500 calls were served. |
| `ppool-torture chaos --homes --delay-ms 8` had 24 calls refused while bits were flipped. | once, at `a5104847`, at a load of up to 189 | Not repeated, and not traced. |
| Up to 4 in 1,000 increments were refused while two gateways each lacked another box, and the third box was far away. | twice, at `a5104847` | Not traced. `ff6abfae` refused 48 in 1,000. |
| Two sound replicas did not serve. | seed 140,049,048 at `2e3d8329` | Not traced. It waited for `trust-disk` beside a hung disk. |

Testers also met these, and nobody has traced them: a full pool that says `UNAVAILABLE` for `OOM` to a write across tags, and once `OOM` to an `HDEL`.

Other dice still trip some scripts.
In `an_overloaded_key_keeps_its_rate…`, 2 of 24 pools have a purchase that takes up to 790 ms for a limit of 700, and in one a purchase ends unknown.
