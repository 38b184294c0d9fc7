# A transaction on a small hash was refused as too large

**How it showed.** A tester of the clients sent redis-py's `pipeline()` with 1,000 `HSET`s, which build one hash of 21 KB. It got `ERR too many bytes of values`, with no fault, and more `--memory-mib` did not help.

**Cause.** Each command took the whole hash apart into a map, and built it again. The workspace [stands for time too](one-command-keeps-a-thread.md), so each was charged twice the hash's length and 96 bytes for each field.

**Fix.** `HSET`, `HDEL`, `HMGET` and the increments go through the stored bytes once, and copy what stays. One that names a single field is charged the hash's length, and one that names several three times that.
The error says how far more memory helps. Test: `a_transaction_changes_a_thousand_fields_of_a_hash_one_by_one`. It costs nothing.

**What is left.** The work still grows with the commands times the hash's length, and the workspace bounds it, or a transaction would keep its thread. [docs/redis.md](../../docs/gateway.md#memory) now gives that limit.
The tester's script with 500 `HSET`s on a hash of 108 KB is just within it.
