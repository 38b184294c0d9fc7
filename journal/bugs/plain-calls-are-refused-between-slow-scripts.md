# Plain calls are refused between the slow scripts of two gateways (open)

**Who found it.** `racing_scripts_through_two_gateways_each_count_once` failed now and then on a busy machine.

**How it shows.** A short script is answered `UNAVAILABLE`, and has changed nothing. With 8 copies of the test on four cores, 0 of 32 runs failed. With 13 copies, 5 of 13 did.
With 24, none ended within three minutes. The simulator refuses 5% of such calls when a frame takes up to 10 ms.

**Cause.** A slow script leaves its keys open for 4 round trips before it closes them. A waiter needs more than that to notice, and to write. Once it has missed the gap,
it gives the next script its whole patience, even out of the 64 round trips that it keeps for itself.

**Tried,** with 15 copies of the test on four cores, five of each variant at a time:

| variant | runs that failed | calls refused in 20 simulated runs |
|---|---|---|
| as it is | 15 of 30 | 128 |
| (a) a gap of 24 round trips, up to a quarter of the timeout | 6 of 15 | |
| (b) a call that has waited, and has only those 64 left, aborts at once | 2 of 15 | 53 |
| both | 0 of 30 | 5 |

Both, but with a gap of at most a quarter of the time that the script has left, failed 5 of 7 runs under more load, beside 4 of 7 as it is. It is not known whether that cap or the load made the difference.

**Why it is not fixed yet.** Both together only make it rarer. And the longer gap delays every slow script on a slow or busy network by up to half a second, which has not been through the fault runs.

**Test.** `no_plain_update_is_refused_between_the_slow_ones_of_two_servers` is expected to fail.
