# One damaged collection spoils every later backup

**Who found it.** An independent test of the operator's commands.

**How it showed.** A salvage dropped one node of one list. `backup`, `prune` and `backups --verify` then exited with 0, `import` restored none of 1,000 sound keys, and the points from before were gone.

**Cause.** A point holds roots and nodes as plain items, and only `import` followed the links. It gave up at the first gap, as did `export` and `mirror`.

**Fix.** An inventory follows the links for `backup`, `--verify` and `prune`. `import`, `export` and `mirror` name the collection, copy the others, and fail. A prune keeps the last point from before a loss that the latest point still has. [The design](../tools-check-their-results.md) has the options.

**What it costs.** `backup` decodes each new node, and keeps a few hundred bytes for each. `import` reads large collections once more. An export that meets damage runs twice. The directory grows until the key is restored or deleted. The times were not measured.

**Tests.** Those of `moving/damage.rs`, and `a_node_is_missed_only_while_a_root_leads_to_it`.

**A case that was missed.** An independent test of this fix renamed the damaged list between two points. The prune followed a loss by name, took the new name for a new loss, and deleted the last whole point. It now follows the tree's nodes too, and holds their ids for the damaged collections of two points. `no_prune_takes_the_last_whole_backup_of_a_collection_that_has_been_renamed` shows it. A collection that a salvage has rebuilt with fewer elements is sound to a backup, so its earlier points are pruned as usual.
