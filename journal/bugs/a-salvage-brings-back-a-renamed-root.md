# A salvage brought back a collection's old name, and that cost the new one its elements

**Found by** an independent test of [the rescue of collections](a-salvage-costs-a-whole-collection.md). The release before had it too.

**How it showed.** A box missed the `RENAME` of a list within one hash slot, and the other two were lost. After `salvage --lost` both names existed, and `check` said that all was sound.
Then 1,500 pushes to the new name were acknowledged, and none of its 4,501 entries could be read. A `DEL` of the old name left one.

**Cause.** Two roots listed one site. The pruner asked the first that the tether led to, which was the old one, and freed the nodes that it did not reach. Whoever deleted either root freed the nodes of both.

**Fix.** A site belongs to the root with more moves. The pruner goes by that one, and judges no node while a tether may lack a lead. The other root counts as damaged, so `check` names it and the commands build it anew on a site of its own.
They tie all tethers first, or they could not tell. A rescue no longer frees the nodes of the root that it replaces, and leaves them to the pruner.

**What it costs.** The commands read the pool's roots twice. After an accepted loss the pruner frees nothing until the mender has been able to read every bucket, and that now includes the nodes of a rescued collection.

**What was left.** Until the command has built the old name anew, both still share their nodes. To delete or write the old name in that time could still cost the new one its elements. That is [fixed too](an-old-name-frees-the-nodes-of-the-new-one.md).

**Test.** `a_salvage_that_brings_back_the_old_name_of_a_collection_costs_the_new_one_nothing`.
