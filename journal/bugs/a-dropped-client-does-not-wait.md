# Dropping the last `Client` did not wait for its writes

**Found by** an independent test of clients.

**How it showed.** A program began a put, dropped its future and the client, and ended. None of 20 such puts was made. A clean exit also left its leases behind, so with meta down about 450 short programs filled a small pool.

**Cause.** The drop waited only for increments that the server made for others.

**Fix.** It waits until the server's own calls have ended and it has closed.

**Test.** `dropping_the_last_clone_waits_for_its_calls`.

**Cost.** The drop takes a few more round trips, and still at most the timeout.
