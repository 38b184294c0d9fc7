# `MOVE` hid a key from every cluster client

**Who found it.** An independent test of clients, beside a cluster of Valkey.

**How it showed.** With `--cluster`, `MOVE seat 1` answered 1. The key still took room, but `GET` and `SCAN` did not find it, and `SELECT 1` was refused. `COPY ... DB` and a script's `SELECT` reached other databases too. Valkey refuses all three.

**Cause.** Only a connection's own `SELECT` asked whether the gateway is in a cluster. The other three run on a draft, perhaps in a helper process, where nothing knew that.

**Fix.** `MOVE` and `COPY` are checked as they are admitted, where a user's rights are. A script's scope says whether it runs in a cluster, and goes with it to a helper process. Its commands get the same checks as a connection's.
A transaction with such a `MOVE` or `COPY` is refused whole, as one with such a `SELECT` is. Keys that were moved before can be moved back through a gateway without `--cluster`.

**Cost.** In a cluster, each script call allocates its scope. That was not timed.

**Test.** `no_key_leaves_database_0_of_a_cluster`, which tries commands, transactions, scripts and functions, the last two also in a helper process.
