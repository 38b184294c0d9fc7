# Bug: a dropped `Client` dropped writes that it said it kept

**How it showed.** `Client` says that dropping a write's future does not call the write off. But once its last clone was dropped too, none of 500 such puts landed. None had been acknowledged.

**Cause.** The client's thread closed the server as soon as its queue of jobs was empty, with the jobs still running.

**Fix.** It waits for every job first. Test: `writes_whose_futures_were_dropped_outlive_their_client`, which failed before.

**Cost.** The thread outlives the last clone by up to one timeout, or for as long as a closure given to `run` takes. A program that exits still ends it.

## A `Server` drops a write that must wait

This is open. `a_write_whose_future_is_dropped_outlasts_a_transaction` is expected to fail.

**How it showed.** A tester of the library polled 200 increments of a `Server` once each, and dropped them, while other servers ran transactions on their key. 117 were applied. None had been acknowledged, and none was applied twice or in part.

**Cause.** Only a write's turn at its bucket runs in a task of its own. The wait for an intent, for a combiner or for the clocks is in the caller's future, and so is a whole transaction. `Client` runs each call in a task, and is not affected.

**Not built.** To hand each unfinished future to a task as it is dropped. Every write would then need an allocation for its future, and whatever drops a call today, in the gateway too, would have to be looked at again.
