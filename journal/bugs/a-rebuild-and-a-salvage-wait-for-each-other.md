# A rebuild and a salvage waited for each other

**How it showed.** Seed 8946. A box was written off, and two buckets of different partitions were damaged. One was lost, and `salvage` refused it for good.

**Causes.** There were two, one behind the other.

- `salvage` first walks every other bucket, and passes over only those that are lost too. A bucket is judged only with three replicas, and the other one had two, one of them damaged.
- Its partition was never rebuilt. The best box kept the array of an abandoned move as evidence, and so had no free one. Placement counts only the arrays that the map names, and chose that box again and again.

**Fix.** The walk passes over a bucket that has two replicas in the map and damage on one. A box whose last arrays are kept counts as full when a move is placed, so a draining box can take the replica.

**Still open.** With those changes the seed's draining box leaves the pool first, and no box has an array. The search's operator then adds one.

**Wrong guess.** That the rebuild waited for the lost bucket, as in seed 770. The first fix alone did not cure the seed.

**Test.** Only that seed. It has no script yet.
