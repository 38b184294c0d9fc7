# A mirror sends commands, under a mark

## The problem

There was no second region, no feed for a warehouse, and no live way back to Valkey. [The difference between two cuts](differences-between-cuts.md) gives changed buckets. A target needs changed keys, and must be of one instant when the pool is lost.

## Choices

None of the other options was built.

| question | chosen | not chosen |
|---|---|---|
| How does it write? | By Redis's protocol, in plain commands. One path serves Valkey, a managed service, a pool and JSON. | Being a primary to `REPLICAOF`: managed services forbid that, and a pool is no replica. `RESTORE`: a pool takes only 1 MiB, and Redis and Valkey differ on fields that expire. |
| Which keys were deleted? | It keeps the names by bucket, in memory. | Asking the target: that knows no buckets. Tombstones in the pool: every delete would pay. |
| What has changed in a large collection? | It keeps the nodes, and compares the old value with the new. The traffic is that of the changes, and the processor's time that of the whole. | Comparing the trees, which share their unchanged nodes. It is the next step for collections of millions, and needs the buffers of inner nodes taken into account. |
| A difference that no transaction can hold? | It is stored on the target first, and then applied in parts. | Applying it at once: a lost region would leave half a transfer. Two copies on the target and a switch: twice the room. |
| A part that a pool refuses for its limits? | It is halved until it fits, and the mark says how far it has come. The first version went by the bytes that it sent, but a transaction also reads what its keys held: 1,500 short writes to hashes of 20 KB left a part that nothing could apply. | Keeping each key's old size: that knows one limit of several, and not the keys that the first copy deletes. |
| A lost answer? | Each transaction watches and changes one key, the mark. | Commands that can be repeated: `RPUSH` and `LTRIM` cannot, and a late duplicate would undo a later difference. |
| A mirror that comes back after the switch? | `promote` removes the mark, and keys without a mark are refused. | Noticing a client's write, as `follow` does: Valkey would not tell. |

A target that lags may let a key expire whose deadline the pool has put off. Changes on top of nothing would make a part of the collection, so one that had a deadline is sent whole.

Redis claims a pending id only while it has its entry. So a stream's deleted entries go last, and one that came and went between two cuts is added for that moment.

## What is left

- A restart copies everything, and for that time a large target is of no one instant. The names and marks could be kept in a file.
- One connection writes. Parts could go at once, each under a mark of its own.
- The pool has one cut at a time, so a mirror waits for a full backup.
