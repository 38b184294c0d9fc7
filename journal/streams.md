# Streams

**Problem.** Queues such as BullMQ and RQ, and an order queue with consumer groups, need Redis's streams. A delivery must be durable, and go to one consumer, whichever gateway is asked and whichever dies.

**Chosen:** entries, groups, consumers and pending entries are all keys of [one tree](../crates/types/src/stream/mod.rs). So each command is one swap of one root, and expiry, renames, exports, `check` and the freeing of nodes
needed no line of their own. The choices below were argued, not measured. [The tree's entry](collections-tree.md) has the rates.

- **One key stands for the stream itself.** Every layer deletes a collection whose tree is empty, and a stream must outlive its entries. A flag in the root would have had to be known in four places, and in the export's format.
- **Times are readings, as the start of a time to live is.** A script's `TIME` makes its write take effect at that instant, which costs a guard: one more write. No client can tell when an entry took effect from its id, since
  Redis too lets ids run ahead of the clock. A reading with no check of the clock would be cheaper still, but after a suspend it would give old ids, which a trim by `MINID` would then delete early.
- **Ids have variable length.** Sixteen fixed bytes would make the first eight, by which the tree searches, the same for all entries of a millisecond, and with a byte for the index for 256 ms. An id of these years has eight bytes in all.
- **Pending entries have a second index, by consumer.** Without it a delivery would write one key and not two, but a consumer that restarts and asks for its own entries would read all of the group's.
- **A group knows the highest id that was ever pending.** A write must know whether its key is there, and this spares each first delivery a descent.
- **A delivery is cut at about 10,000 entries.** One step may change 1 MiB. To refuse more would stop for good a consumer that gives no `COUNT` and has fallen behind.
- **An empty poll writes only every 50 ms,** to note its consumer as seen. A second would save more, but Redis's own test of idle times allows 80 ms.
- **`~` trims up to a multiple of a hundred entries added.** An exact trim would be right too, but would take two descents in every `XADD`.
