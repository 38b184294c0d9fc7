# A script missed a field of a library, and the rest of its transaction was applied

**Found by** an independent test of scripts.

**How it showed.** `cmsgpack._COPYRIGHT` was nil. A script that failed for that counted as one that fails in Redis too, so `EXEC` went on.

**Cause.** The list of what the sandbox lacks was written from memory, and covered only globals and functions.

**Fix.** We listed every global and field of Valkey 9.1 and Redis 7.0. Six were unknown here.

| name | a look at it |
|---|---|
| `cmsgpack._COPYRIGHT`, `_DESCRIPTION`, `__server__err__handler` | ends the script, and its transaction. The two texts describe code that this is not. |
| `SERVER_NAME`, `VALKEY_VERSION`, `VALKEY_VERSION_NUM` | gives nil, as in Redis, for scripts tell the two apart by them. An error after it fails the whole transaction. |

A walk through a library that lacks something counts like the second row.

**Test.** `a_script_that_misses_anything_of_valkeys_fails_its_whole_transaction` takes the names from a running Valkey, and reaches each in three ways.

**Cost.** One more look into a table for each `next`. Not measured.
