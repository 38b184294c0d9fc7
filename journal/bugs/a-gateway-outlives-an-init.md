# A gateway refused all calls after a new `init`

**Found by** an independent test of the tools.

**Cause.** A server belongs to one pool, and rightly takes no map of another. A gateway made its servers once.

**Fix.** A server notes which of its members show another pool's map. Once most do, and no box serves its own, the gateway's thread makes a new server.
One box that has been given to another pool is not enough, or an outage could carry the gateway's clients there.
Versions begin anew in a new pool, so an `EXEC` whose `WATCH` came before answers nil.

**Test.** `a_gateway_that_outlives_its_pool_serves_the_next_and_no_watch_carries_over`.

**Cost.** Each call takes a handle of the server, where it borrowed one. Not measured by itself. A program that uses the library must still connect again.
