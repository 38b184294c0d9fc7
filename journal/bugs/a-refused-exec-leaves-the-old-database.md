# Behind a refused EXEC, a write landed in the wrong database

**Found by** an independent test of clients. `MULTI`, `SELECT 1`, a write and `EXEC` were refused in an outage, and the `SET` behind them overwrote a key of database 0, 20 of 20 times.
Behind a refused `AUTH`, commands ran with the former user's rights.

**Cause.** Only a `SELECT` that was refused by count held up the commands behind it.

**Fix.** A session remembers what the refused commands would have switched: the database, the login, the protocol, tracking or replies. That covers a refusal by count, one of the command itself, and an `EXEC` that fails where Redis's would not.
Each later command is judged at its turn, and refused until that has been set again. A login is no longer skipped for want of memory. A transaction reads the users and the functions before it commits, so its `AUTH` cannot be refused afterwards.

**A second bug on the way.** Such a connection was closed at its next lull, which may lie amid a pipeline that has written. It now [stays open](../when-loading-is-safe.md) in that case.

**Two more, from an independent test of this fix.** [A pooled connection stayed refused for good](a-pooled-connection-stays-refused.md).
And the write still landed in database 0 if the transaction had a command that Valkey has and the gateway lacks, such as `SWAPDB`, 3 of 3 times. Every unknown command was taken for one that Redis refuses too.
The gateway now has a list of those of Valkey 9 and Redis 7, and counts a name with a dot as a module's. A command that only a later version has is still missed.

**Cost.** A program that ignores such an error keeps getting `UNAVAILABLE` on that connection.

**What is left.** `FUNCTION FLUSH` in a transaction is a write of its own after the commit, and its reply can be an error.

**Tests.** Those of `sim/src/gateway/switches.rs`, and `a_gateway_that_cannot_read_the_users_serves_none_of_them`.
