# Bug: a dropped `Client` dropped writes that it said it kept

**How it showed.** `Client` says that dropping a write's future does not call the write off. But once its last clone was dropped too, none of 500 such puts landed. None had been acknowledged.

**Cause.** The client's thread closed the server as soon as its queue of jobs was empty, with the jobs still running.

**Fix.** It waits for every job first. Test: `writes_whose_futures_were_dropped_outlive_their_client`, which failed before.

**Cost.** The thread outlives the last clone by up to one timeout, or for as long as a closure given to `run` takes. A program that exits still ends it.
