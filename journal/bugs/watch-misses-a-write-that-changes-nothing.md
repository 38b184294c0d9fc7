# `WATCH` missed two writes that leave their key as it was

**Who found it.** Two independent tests, of the core and of other stores' reports.

**How it showed.** `EXEC` ran after another client's `GETEX` with the deadline that the key had, and after a `SET` of an absent key with a deadline in the past. Redis answers nil.

**Cause.** Both commands skipped a write that no read could tell.

**Fix.** They make it. We then compared 38 commands, on five states of a key and by five ways through the gateway, with Redis 7.2.11. No other write is missed.
In 36 of those 950 cases only the gateway answers nil: a transaction or a slow script has named an absent key, and left it alone.

**Test.** `a_watch_notices_a_write_that_leaves_its_key_as_it_was`.

Valkey 9 skips that `SET`, unlike Redis, so `random_commands_get_the_same_replies_as_from_valkey` demanded the wrong answer. Valkey now gets a script there that makes the write.
The gateway gets the same commands as before, and every reply is still compared.

**Cost.** A write, in those two cases.
