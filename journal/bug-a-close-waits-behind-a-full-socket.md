# A long pipeline started after its client had left

**How it showed.** A tester of the clients paused a gateway, sent it 200 KB of `SET`s, gave up and closed. After the pause, 7 to 30 of them overwrote newer values.

**Cause.** After a pause or a slow command, a connection looked for its client's close, but only in what its socket held at that moment. The close was still at the client, behind the rest of the pipeline.

**Fix.** If that look finds 16 KiB or more, the socket may have been full. It then reads on until nothing has come for a quarter of a second.
Tests: `a_long_pipeline_whose_client_has_left_during_a_pause…`, `…_during_a_slow_command…`.

**Cost.** A large request waits a quarter of a second after a pause, a slow command, or the signal to stop.

**What is left.** The wait ends after one timeout, or a second if that is longer. A gateway [cannot tell](../docs/redis.md#deadlines) how long a command spends in the network, so a link that is slower than that still hides a close.
