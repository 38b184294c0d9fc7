# A collection's old name, back after a salvage, freed the nodes of the new one

**Found by** a reading of [the fix for the old name itself](a-salvage-brings-back-a-renamed-root.md), which left this open. The scripts below then showed it.

**How it showed.** A salvage brought a renamed collection's old name back, and was interrupted before it had built that anew. A client deleted the old name, wrote it, or renamed it a few times. The new name then answered `CORRUPT`.

**Cause.** Both roots list one site. A server freed the nodes that its own root had let go of, without asking whether another root had them. And each rename dropped the tether's leads with fewer moves, so an old name that was renamed often enough overtook the new one, and the pruner went by it.

**Fix.** The earlier entry said that no call could tell without reading the tether. That is true, but no call frees a node: a task does, 300 ms later. It now reads the tether first, and frees only if no other root lists the site, and no tether may be lost.
The pruner frees nothing of a site with two roots, so neither name loses an element, and the command frees what is left over once it has parted them. A lead is dropped only once its key has been seen without a root of that site. Two roots with equal moves are told apart by their keys.

**A neighbour.** The walk that ties the tethers stopped at a bucket's first lost tether, and the operator's command then passed over that bucket. So a sound collection behind it stayed untied, and was named as damaged. The walk now ties the others first.

**What it costs.** Nothing in a pool that has never accepted a loss. The first version paid in every pool, and a lone writer beside many readers then waited for 12.6 round trips and not 12.2, in the mean of 16 simulated runs.
In other pools it is one get of the tether for each job that replaces nodes. For a collection that has been renamed or imported, and for a delete, it is two gets and a read of each key that the tether names. A second or later rename waits for two more reads, but for an eighth of its timeout at most.
After an accepted loss no server frees a node until the mender has tied all tethers, which a lost or absent bucket holds up. Nor does one while a site has two roots. A busy collection grows meanwhile, and can fill the pool.

**Tests.** `to_delete_…`, `to_write_…` and `to_rename_an_old_name_that_is_back_costs_the_new_one_nothing`, and `the_expiry_of_…`, which passed before too. Each runs with a tether that has both names, and with one that has gone back too. For the neighbour, `a_lost_tether_keeps_no_other_root_of_its_bucket_from_being_tied`.
