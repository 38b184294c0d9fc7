# ioredis's transactions answered `NOSCRIPT` for good

**Found by** an independent test of scripts.

**How it showed.** ioredis sends a script's source once on each connection. If that was in a transaction with a `PUBLISH`, or with over 4,096 commands, all its later transactions failed.

**Cause.** Scripts were remembered only once `EXEC` ran. Redis would have run that transaction, and had the script.

**Fix.** Wherever queued commands are dropped, or commands are refused by count, their sources are remembered. A wrong number of arguments, which Redis refuses too, is the exception.

**Tests.** `a_transaction_that_only_redis_would_have_queued…`, `a_script_that_is_refused_for_want_of_room_stays_known`.

**Cost.** A gateway cannot tell a misspelt command from one that only Redis has. After such a transaction it knows a script that Redis would not.

**What is left.** A source is still lost if its own command is too large, or has over 1 KiB and gives way when memory runs out.
