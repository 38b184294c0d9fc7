# A salvage cost a whole collection whose elements were sound

**Found by** two independent tests of the operator's tools. [The design's own entry](../collections-nodes.md#what-a-salvage-costs) had accepted half of it.

**How it showed.**

- Twelve bytes of a list's tether were damaged on all three boxes. Seconds after the salvage, the mender had deleted all 20,000 entries.
- A box missed some pushes to a list, and the other two were lost. After `salvage --lost`, none of the first 10,000 entries could be read, though that box had them all. `trust-disk` did the same.

**Cause.** A last resort sets each bucket back by itself, and a collection lies in many. The pruner took a missing tether as proof of death. And a read ended at the first missing node, which is usually the top, for each job replaces that.

**Fix, for tethers.** A map that salvages a bucket or trusts a disk marks the partition. While any is marked, no site counts as dead. The leader's thread walks the pool, ties each root's tethers, and takes the marks away.

| not taken | why |
|---|---|
| A second tether. | A fork may lose both. |
| Write the tethers while the partition is closed, as for outlying keys. | The keys would wait for a reading of all their records. And a renamed collection's root may be in another partition. |
| Walk after each change of the timeline. | Every power loss begins one. |
| A new field in the map. | Its bytes are released. The mark is the lowest bit of the time of the last salvage, which an earlier build takes for a millisecond. |

**Fix, for nodes.** The three commands end by checking every collection, and build each damaged one anew. Where a path from the root is whole, its keys are exact. Below a missing node they come from the site's nodes that no path reaches.
Each type then restores its second indexes and its counts. The new root is stored only if the collection has not been written meanwhile.

**What it costs.** The commands read every collection, and wait up to ten seconds for the keys to serve. After one of them, the nodes of expired collections keep their room until the mender has been able to read every bucket.

**What is left.** A node has no age, so one that a job had replaced cannot be told from a descendant of a missing one. In a gap an element may therefore be as it was earlier, as any salvaged key may.
A collection that is written without a pause is not rescued. The command names it, and fails.

**Tests.** `scenarios/rescues.rs`, `a_lost_node_costs_only_the_keys_that_it_has_itself` in `tree`, and `a_rescued_collection_of_any_type_is_sound` in `types`.
