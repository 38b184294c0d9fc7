# A `Server` called off a write whose future was dropped

**Who found it.** An independent test of the library.

**How it showed.** It polled 200 increments of a `Server` once each, and dropped them, while other servers ran transactions on their key. 117 were applied, though the documentation promised all.
None had been acknowledged, and none was applied twice or in part.

**Cause.** Only a write's turn at its bucket ran in a task of its own. The wait for an intent, for a combiner or for the clocks was in the caller's future, and so was a whole transaction.

**Fix.** Each write's future is boxed, and what is left of it becomes a task when it is dropped. `close` waits for those tasks.
A destructor may run while the executor ends, when spawning panics. So it sends the rest through a channel to a task that spawns it, and if that task is gone, the rest is dropped.

Spawning every write would have been simpler, but would have begun it a turn later, and so changed its order among the caller's other calls.
The gateway keeps the former behaviour. It drops a write only when the client has gone, and such a write had better not land late.

**Tests.** `a_write_whose_future_is_dropped_outlasts_a_transaction` was an expected failure. `a_server_that_closes_first_ends_the_transactions…` has the planted bug `dropped-write-is-called-off`.

**Cost.** One allocation for each write through the library. A dropped write keeps its server's connections until it ends, which is by its deadline.
