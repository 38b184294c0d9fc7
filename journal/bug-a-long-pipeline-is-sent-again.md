# A long pipeline was applied eleven times

**How it showed.** A tester of the clients sent 150,000 `INCRBY`s as one pipeline of redis-py, with its default settings, to a pool on a disk. The first balances were credited eleven times.

**Cause.** A connection read from its socket only when it had run all that it had. So the client's send blocked for more than its timeout of 5 s, and it sent the whole pipeline again, ten times.

**Fix.** A pipeline that runs empties its socket twice a second, as Redis does all the time. It takes memory for that only while two thirds of the thread's budget stay free, so it gets no connection closed by itself.
Test: `a_client_is_not_kept_from_sending_while_its_pipeline_runs`.

**Cost.** A bulk load holds up to a third of a thread's memory for requests, where it held a few KiB.

**What is left.** A gateway's memory is bounded, so some pipeline is too long for it. Its client then waits as before (`a_client_is_not_kept_from_sending_however_long_its_pipeline_is`, expected to fail).
To close such a connection would not help, for redis-py sends again after that too. Nor can a gateway tell a pipeline that is sent again from a new one.
