# A long pipeline started after its client had left

**How it showed.** A tester of the clients paused a gateway, sent it 200 KB of `SET`s, gave up and closed. After the pause, 7 to 30 of them overwrote newer values.

**Cause.** After a pause or a slow command, a connection looked for its client's close, but only in what its socket held at that moment. The close was still at the client, behind the rest of the pipeline.

**Fix.** If that look finds 16 KiB or more, the socket may have been full. It then sends the replies that it has, and reads on for a quarter of a second. If the close comes, all is overdue.
Tests: `a_long_pipeline_whose_client_has_left_during_a_pause…`, `…_during_a_slow_command…`.

**What failed.** To read on until nothing has come for that long. Another tester showed that a connection with a steady stream then stayed out for a whole timeout, and had its fresh writes refused
(`a_steady_stream_of_writes_is_served_as_soon_as_the_boxes_are_back`).
The same tester found that a stopping gateway took more commands in that wait, and that a second pause used the wait up. A stop no longer waits, and a pause begins the wait again
(`a_gateway_that_is_stopping_takes_no_more…`, `…_during_a_second_pause…`).
A third tester let 1,000 such clients leave at once. Their one thread could not read all in a quarter of a second, and newer values were overwritten again.
So the wait also begins again if 16 KiB or more come after its end (`a_thread_that_is_busy_after_a_pause…`).

**Cost.** A connection with such a backlog waits a quarter of a second after a slow command, and up to twice after a pause.

**What is left.** A gateway [cannot tell](../../docs/gateway.md#deadlines) how long a command spends in the network, so a link that cannot bring the rest in a quarter of a second still hides a close.
Likewise, of a client that still waits, only what had reached the gateway is overdue. The rest of its pipeline runs, and is answered.
