# Users, and how a change reaches every gateway

## The problem

A gateway had one password. Any service could overwrite any balance, and a new password locked clients out until all had it. Redis's ACL is per server, and its operators copy files around.
Here gateways keep nothing, so the users must be in the pool, and a revoked right must be gone from every gateway when the command answers. That includes a gateway that is paused, or that nobody knows of.

## How a change spreads

| option | why not, or why |
|---|---|
| Read the users for each command | One more call for each, all on one key. |
| Put an edition on each gateway's card, and wait for all cards, as `notify-keyspace-events` does | This was the first plan. A gateway without a card is taken for dead, so it would still need a lease to be safe. And that lease would rest on the roster's boxes, as well as on the key's. |
| **A lease alone** | A gateway trusts its copy for 500 ms from when it began the read, and renews that every 100 ms. A change waits 525 ms. It needs no list of gateways, and the argument is two sentences. |

A change of an existing user thus takes half a second. A new user takes one write, because a login always reads the key. A gateway polls only while a named user is logged in.
A command that finds the lease ended waits for a read that begins after it came. So a slow read delays commands, and refuses none.

## Why `default` cannot be changed

If the pool could restrict `default`, then every gateway would have to read the users before it served anybody, and stop when it could not. Two boxes of that one key would then stop all keys,
also in pools that have no users. That breaks the promise that a key is served while two of its own boxes are.

A copy of the users in every partition would keep the promise, since whoever can serve a key could read them. But a change would need all boxes' partitions, 128 writes, and a repair after each import.
So `default` stays the gateway's own, as in the managed services that fix it. It pays one test of a field for each command. Its passwords overlap in the file.

## Where the check is

Commands run in folds, read batches, script batches and transactions. A check in each would be forgotten in the next one. So it is made once, as a command enters the pipeline.
That needs its user and database to be known by then: the parser stops behind `AUTH`, `HELLO`, `SELECT`, `RESET` and `ACL` until they have run, and for a named user behind a blocking command.
What waits longer is checked again: the pipeline when rights change, a blocked command before each run, and a transaction at `EXEC`.

The rights that each command needs were compared with Valkey 9.1 by `ACL DRYRUN`, for over 200 commands and 49 users. Two of Valkey's answers were not followed.
It lets a user who may only read end a field by `HGETEX`, and lets `COPY` and `MOVE` take a key from a database that the user may not use.

## What the tests found

- The first version **served** a command when the users could not be read, after a second's wait. It used the gate's way to refuse, which only extends a refusal that has begun.
- A second change did not wake an idle connection. Its waker was one that waking uses up, which had been enough for `CLIENT KILL`.

## What it costs

The gateway's processor time for 300,000 `GET`s, in pipelines of 64 on one thread, seven runs of each in turn. These are development builds on two cores of a busy machine, and the first has other unfinished changes too.

| | median | range |
|---|---|---|
| without users | 1,163 ms | 1,016 to 1,199 |
| `default` | 1,043 | 970 to 1,253 |
| a user with one pattern and `+@all -@dangerous` | 1,151 | 1,100 to 1,249 |

So `default` pays nothing that these runs can show, and a named user perhaps 0.3 µs for each command.
