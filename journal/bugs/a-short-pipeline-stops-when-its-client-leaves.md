# A short pipeline was only partly applied if its client closed without reading

**Found by** an independent test of clients. Of 300 `SET`s in one write of 9 KB, 29 to 59 were applied. Redis applies all.

**Cause.** The first replies drew a reset, and the next write ended the connection with all that waited.

**A first attempt.** A pipeline of up to 16 KiB was let run on, with its replies thrown away. A test of that change showed two faults. After a pause of the gateway, a client that had left with a reset had its abandoned write applied over a newer one, 20 of 20 times. And a pipeline in two writes was still cut. The first is worse than this bug, so the change was undone.

**Fix.** A failed write only ends the replies, and a reset counts as the end of the input, so all that the socket holds is still read. The first fault is gone because
[nothing that waited through a pause](a-pipeline-trickles-in-after-a-pause.md) is started. The commands stop if their client was seen to wait before it left, and those of 16 KiB or more also one timeout after they came.

**Tests.** `a_short_pipeline_runs_to_its_end…`, `a_pipeline_runs_to_its_end_though_its_replies_draw_a_reset`. The bounds have `a_long_pipeline_stops_when_its_client_gives_up…` and `a_pipeline_whose_client_has_gone_during_a_pause…`.

**A bug of the fix.** A busy connection looks at its socket every quarter of a second, so a client that gave up sooner passed for one that never waited. An independent test had newer values replaced in 18 of 30 rounds.
The kernel now says how long the client stayed after its last byte.

**Cost.** The writes of a client that gives up within 50 ms go on.

**What is left.** A long pipeline that needs more than the timeout is cut there. To run on would put a dead client's writes over newer ones.
