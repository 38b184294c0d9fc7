# Abandoned writes landed after a pause, behind a slow link

**Found by** an independent check of the promises: 200 of 200 overwrote newer values.

**Cause.** The client's close was seconds behind, and the gateway [waits a quarter of one](bug-a-close-waits-behind-a-full-socket.md).

**Fix.** If after a pause the bytes break off amid a command, the client has sent more than has come, and its close may be behind that. All is then overdue until the gateway has caught up between two commands. A slow stream of fresh commands is whole, so it is served. A fast one was refused for 3.5 s in an independent test.

**Test.** `a_pipeline_that_still_trickles_in…`.

**What is left.** A packet may end just where a command does, or only the close may be late. Such a client cannot be told from one that waits, which `a_paused_gateway_does_not_start_a_write_that_came_with_the_password` demands be served. `a_write_whose_client_has_left…` is still expected to fail.
