# `EXEC` applied half of a transfer, where Redis would have applied all

**How it showed.** A tester of the clients loaded a script on one gateway, and sent `DECRBY` and `EVALSHA` in one transaction to another. The debit was made, and the credit got `NOSCRIPT`.
The same happened once a gateway had forgotten the script. And after a `SELECT 1` in a transaction, the writes went to database 0.

**Cause.** `EXEC` goes on past a command that fails, unless that is for one of our own limits. Neither error counted as one.

**Fix.** An unknown digest fails the whole transaction, unless the transaction has flushed the scripts itself. A `SELECT` of another database is refused as it is queued, so `EXEC` aborts.
Test: two more cases in `a_transaction_is_not_applied_in_part_where_redis_would_apply_all`.

**Cost.** A gateway cannot tell whether any other has a script. So `EXEC` also fails as a whole where Redis would lack it too, and would go on.
`a_transaction_loads_and_flushes_scripts_in_its_order` demanded Redis's answer in 32 such cases of its 256. There it now demands `NOSCRIPT`, and else all that Redis answers if the transaction is discarded.
