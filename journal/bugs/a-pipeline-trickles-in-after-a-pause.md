# Abandoned writes landed after a pause, behind a slow link

**Found by** an independent check of the promises: 200 of 200 overwrote newer values.

**Cause.** The client's close was seconds behind, and the gateway [waits a quarter of one](a-close-waits-behind-a-full-socket.md).

**First fix.** If after a pause the bytes break off amid a command, the client has sent more than has come, and its close may be behind that. All is then overdue until the gateway has caught up between two commands. A slow stream of fresh commands is whole, so it is served. A fast one was refused for 3.5 s in an independent test.

**Test.** `a_pipeline_that_still_trickles_in…`.

## When only the close is late

A client whose close is on its way cannot be told from one that waits. Two tests demanded opposite answers for those same bytes. To wait longer for a close would pass both, and only move the limit.

**Fix.** A right answer beats an answer: all that waited through a pause is overdue, whether or not a close has come. The end of a pause wakes every connection, so each can tell that from what comes later.
For a connection that waited in the listener's queue or in the lobby, the kernel says how old its bytes are.

**Tests.** `a_write_whose_client_has_left…`, `a_write_that_is_sent_just_after_a_pause_is_served`. `a_paused_gateway_does_not_start_a_write_that_came_with_the_password` demanded that a write of a waiting client
be started after its deadline. It now demands a refusal, that nothing has changed, and that the write is taken when it is sent again.

**Cost.** After a pause longer than the timeout, a client that still waits gets `UNAVAILABLE` for its write.

**What is left.** Commands that are themselves still in the network, and pauses shorter than the timeout.

## Fresh writes were refused for seconds

**Cause.** "Caught up" meant that every command had been answered, which never happens on a connection that many callers share.

**Fix.** It now means that the socket has run dry between two commands. The connection reads ahead at each step to find that moment. Test: `fresh_writes_are_served_soon_after_a_pause…`.
