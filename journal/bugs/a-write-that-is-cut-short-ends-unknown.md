# A write that was cut short for its pipeline's sake ended unknown, with no fault

**Found by** an independent test of [the limit on a pipeline's calls](a-late-call-outlasts-its-pipeline.md). With links of 40 to 53 ms each way, 9 of 56 scripts of a client that was named as Ruby's ended unknown. The release before did all 56.

**Cause.** The limit of 0.6 s became the call's deadline. The time that a call keeps for after its swap shrinks with its timeout, so a write left that could not be followed to its end.

**Fix.** The limit says when a write may last leave. That is asked where a write asks whether its client has given up. One that has left gets an eighth of the timeout more, and at most 0.25 s.

**Not chosen.** To follow it for its whole timeout. If a box failed meanwhile, Ruby's client would give up after a second and send the pipeline again. An unknown outcome is better than a write that is applied twice.

Nor to make it leave 0.2 s sooner. That halved the unknown writes on a slow simulated network, but a turn begins calls for half a second, so a healthy pipeline of Ruby's would meet refusals.

**Cost.** When a box fails, the reply to such a write can come 0.25 s later: after 0.85 s for Ruby's clients, and after 2.75 s for go-redis.

**What is left.** The same 56 scripts are now all done. But a write that leaves late, and needs over 0.25 s more, still ends unknown: 4 of 16 did at 64 to 76 ms each way, on a busy machine.
One that cannot leave in time is refused. `CLIENT PATIENT ON` gives both their whole timeout.

**Tests.** No test of the project shows the gain, only the finder's script. Two were tried in the simulator, and both also failed with the fix.
One slowed the network to 58 ms, where writes end unknown with their whole timeout too. The other stalled all boxes for 650 ms just after the swap, and 2 of 12 pools still ended unknown.
`a_write_that_is_followed_up_ends_before_a_client_that_times_each_read_gives_up` guards the other side.
