# A move cannot store a tag that has grown, or reach a shard

**Who found it.** Independent tests of `follow` and `import`.

**How it showed.** 24 bitmaps of one tag grew to 0.9 MB each, and every later `follow` or `import` stalled for a minute and failed. And `follow` dialled host names that a cluster announces but does not prefer.

**Cause.** The refusal says to delete the key and store it again, and was taken for a full bucket. `CLUSTER NODES` lists a name whatever the cluster prefers.

**Fix.** The key is deleted, and stored again. A mirror to a second pool does the same. A node whose name does not answer is reached by its address. `CLUSTER SLOTS` tells the preference, but needs another right, and would break those whose certificates have only the names.

**What it costs.** Such a key is absent for a moment. Each node with a name is dialled once more at the start.

**Tests.** `the_first_keys_of_a_tag_can_be_imported_again_once_they_have_grown`, `the_first_keys_of_a_tag_reach_a_second_pool_once_they_have_grown` and `shards_have_their_slots_and_nodes_and_notice_a_resharding`.
