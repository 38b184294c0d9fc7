# `EXEC` applied half of a transfer, where Redis would have applied all

**How it showed.** A tester of the clients loaded a script on one gateway, and sent `DECRBY` and `EVALSHA` in one transaction to another. The debit was made, and the credit got `NOSCRIPT`.
The same happened once a gateway had forgotten the script. And after a `SELECT 1` in a transaction, the writes went to database 0.

**Cause.** `EXEC` goes on past a command that fails, unless that is for one of our own limits. Neither error counted as one.

**Fix.** An unknown digest fails the whole transaction, unless the transaction has flushed the scripts itself. A `SELECT` of another database is refused as it is queued, so `EXEC` aborts.
Test: two more cases in `a_transaction_is_not_applied_in_part_where_redis_would_apply_all`.

**Cost.** A gateway cannot tell whether any other has a script. So `EXEC` also fails as a whole where Redis would lack it too, and would go on.
`a_transaction_loads_and_flushes_scripts_in_its_order` demanded Redis's answer in 32 such cases of its 256. There it now demands `NOSCRIPT`, and else all that Redis answers if the transaction is discarded.

## A transaction did not find the script that it had loaded

**How it showed.** Once, on a busy machine, `EVAL`, `SCRIPT LOAD` and `EVALSHA` of one script in one transaction ended in `NOSCRIPT`, and the `EVAL` was applied.

**A wrong guess.** The pipeline began with two `SCRIPT FLUSH`, so we suspected a flush that runs late, in the gateway or in the Valkey beside it. Valkey answered 17,000 such pipelines rightly, and the flushes had no part.

**Cause.** A transaction turns such an `EVALSHA` into an `EVAL`. It changed the request's command and its second word, but not its first. On a busy machine even a small script can use up its millisecond and go to a
helper process, which is sent only the words. That saw an `EVALSHA` whose digest was a script.

**Fix.** The request is made anew from its words. Two neighbours went with it: the gateway did not keep a script that only a helper had run, nor one that followed a `SCRIPT FLUSH` of its own transaction.

**Test.** `a_transaction_finds_the_scripts_that_it_has_loaded_in_either_lane`.
