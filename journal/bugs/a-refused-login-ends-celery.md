# A Celery worker with a user of its own ended in an outage

**Found by** an independent test of clients. With two boxes paused for 8 s, 9 of 9 workers exited.

**Cause.** After `LOADING` redis-py reconnects, and logs in before it names itself. The gateway could not read the users, and said a plain `UNAVAILABLE`, which ends a worker.

**Fix.** Such a login is told `LOADING`, and its connection ends, unless that has written or has named another library. With `--cluster` it is as before.

**Cost.** Every client sees that word at such a login, since none has a name yet.

**Test.** `a_gateway_that_cannot_read_the_users_serves_none_of_them`.
