# Functions, and caches in clients

Both need something of one gateway to hold on all. Both were built from parts that were there.

## Functions

Libraries are a setting of the pool, under the same lease as the users (users.md).

| how a function runs | why not, or why |
|---|---|
| Keep each library's closures in each thread's interpreter, as Redis does | Their upvalues would be state that differs between threads, and that a lost race changes twice. It would also be a way for one user's call to leave something for another's. The slow lane's process would need them too. |
| **Run the top level again for each call** | A library is then a script, with its compiled code cached by its digest. The slow lane, the search for undeclared keys and the rights needed no change. Each call pays for defining the library's functions. |

`no-writes` is enforced by giving the script the first line that `EVAL` already understands. `FUNCTION LOAD` learns a library's functions by running it under the same limits, so one that never ends costs a helper's time and no more.

## Tracking

| who notices a change | why not, or why |
|---|---|
| The writer's gateway, by keyspace events | Events turn every `SET` into an update, for all clients. The library's writes send none, so a cache would stay stale for ever. |
| The writer's gateway, for awaited keys, as for blocking pops | Those words are hints that may be lost, so blocked clients poll as well. It would only make the polling's answer come sooner. |
| **The reader's gateway, by reading again** | It costs writers nothing, and sees every change. It costs the reader's gateway a read for each key and round, and a client staleness of about a round. |

The version is noted by a read of its own **before** the client's. Taking it from the client's read would save that, but each of the paths that a read can take would have to hand it back.
A word that came before the reply would make a client drop nothing and then keep a stale value. So keys are noted at the start of each turn, and words are written only between turns.

An absent key is noted by its bucket's rank. "Still absent" would miss a key that was made, read and deleted within one round.
