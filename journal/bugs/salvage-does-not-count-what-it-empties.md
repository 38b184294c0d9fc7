# `salvage --lost` did not count the partitions that it emptied

**Who found it.** An independent test of the operator's tools.

**How it showed.** One of nine boxes died, and its two partners died during the rebuild. The command named no lost partition, while 47 were empty and a third of all keys were gone.

**Cause.** It counted a partition only if no replica at all was left, and took the half-built incoming one for a replica. The blank replicas of an earlier salvage passed in the same way.

**Fix.** An incoming replica does not count as left. A partition that has only replicas which may be blank is counted on a line of its own. That line says "may": the map does not tell a blank replica from a trusted disk to which the replica had moved, and to tell would take another stored bit.

**Cost.** None.

**Tests.** `salvage_counts_the_partitions_whose_only_replica_was_still_being_built`.
