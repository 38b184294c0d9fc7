# Moving in from a cluster, over TLS, and without PSYNC

## The problem

`follow` took one server without TLS. Nobody has two billion keys on one, and some managed services forbid `PSYNC`. So the writers had to stop for a whole import. None of the other options below was built.

## A cluster

Each shard has the follower that a lone server has, in a thread of its own. They share one mark and one crew.

| question | chosen | not chosen |
|---|---|---|
| One mark, or one for each shard? | One. A gateway breaks one claim at a client's write, and the move ends at once for all. Loads take turns, and each uses all threads. | A process for each shard: an operator could forget one, and get an exit with 0 from the rest. |
| Slots that move? | The move fails. Two shards' writes have no order, so the old owner's `DEL` could follow the new one's `RESTORE`. A key of another slot fails it at once, and so does a primary that shows other slots. | Following the migration: it needs a fence between two feeds for each key. |
| A failover? | Any node of the shard will do, for a replica is followed as well as a primary. | Asking the cluster anew: it would also find replicas that were added since. |

A cluster refuses a transaction across slots, so stale keys are dumped one slot at a time.

## TLS

One thread writes acknowledgements while another is blocked in a read, and a TLS session cannot be shared so. A third thread relays between the session and a local socket. All other code is as without TLS.

## Without PSYNC

Keyspace events name the keys to dump again. They cannot be trusted: `FLUSHALL` and `XACK` have none, a broken link loses them, and without `CONFIG` nobody can ask whether they are on.
So the move ends only with a walk over all keys that finds no difference. The pause for the writers grows with the keys, which is why `PSYNC` stays the default.

- The walk compares with a hash of what was stored, and does not read the pool. That halves its work, and needs no rules for where the pool's `DUMP` may differ. The mark vouches that no client has written there.
- The first walk writes a snapshot file, which is loaded as any other. So it has the checks for room and unfit keys, and all threads, with no further code.
- A set's payload changes when its table is resized, so its elements are hashed in no order.
