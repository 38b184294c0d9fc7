# After an outage, a pooled connection was refused for good

**Found by** an independent test of [the hold behind a refused `SELECT`](a-refused-exec-leaves-the-old-database.md). In an outage, redis-py sent `SELECT 1`, `GET` and `SELECT 0`, and got its error.
Its pool handed the connection on, and 100 of 100 later reads failed, long after the boxes were back.

**Cause.** The session added up the databases of all refused `SELECT`s. It dropped the second as changing nothing, so that did not undo the first.

**Fix.** The last refused `SELECT` decides, as it would have in Redis. A refused `EXEC` counts as one that would have succeeded. Beside a `DISCARD`, or in a transaction that is still open, a `SELECT` undoes no other.

**A trap on the way.** A failed `EXEC` reports its queue's `SELECT`, which would have undone a later one that was refused before it could be queued. So the queue hears of those too.

**Cost.** None in time. Commands that are refused together are not parsed, so a transaction among them that Redis would abort for a misspelt command is taken for a sound one.

**What is left.** The connection stays held if a refused `SELECT 0` is in a transaction whose `EXEC` comes only after that refusal, or is refused together with a `DISCARD`. A refused login, `HELLO` or switch of `CLIENT` is not undone by a second refusal.

**Tests.** `the_last_refused_select_that_redis_would_have_carried_out_decides` and its neighbour, and `a_select_that_is_refused_in_an_open_transaction_takes_the_place_of_a_queued_one`.
