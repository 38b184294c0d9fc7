# A witness-only box took another box's address

**Found by** an independent test that tried other stores' bugs on this one.

**How it showed.** On a new file, it answered to a dead box's address that was forwarded to it, though the pool file listed its own.

**Cause.** It looked for its `--listen` only among the pool file's boxes with replicas.

**Fix.** It looks in both lists.

**Test.** `a_new_witness_that_the_pool_file_lists…`.

**Cost.** None.
