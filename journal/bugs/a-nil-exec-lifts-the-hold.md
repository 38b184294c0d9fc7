# An `EXEC` that answered nil lifted the hold behind a refused `SELECT`

**Found by** a reading of [the rule that the last refused `SELECT` decides](a-pooled-connection-stays-refused.md). A script in the simulator then showed it.

**How it showed.** `SELECT 1` was refused, and so was the `WATCH` behind it. `MULTI`, `SELECT 0` and `EXEC` then answered nil, and the next `INCR` ran in database 0. In Redis, an `EXEC` that answers nil leaves the connection in database 1.

**Cause.** A refused `WATCH` makes its `EXEC` answer nil, and that counted as the refusal of a transaction which would have succeeded.

**Fix.** The `SELECT` of such a transaction undoes no other, like one beside a `DISCARD`.

**What it costs.** That connection stays held until a `SELECT` succeeds.

**Test.** `a_transaction_that_answers_nil_undoes_no_refused_select`.
