# `salvage` ended well though it had not looked at the collections

**Found by** an independent test of [the rescue of collections](a-salvage-costs-a-whole-collection.md).

**How it showed.** Other boxes were paused while `salvage --lost` ran. It said that not all collections were looked at, and exited with 0. A list still gave `CORRUPT`. `trust-disk` did the same.

**Cause.** The walk's error was only printed. The walk also ended at the first partition that did not serve, and so left out all later ones.

**Fix.** The commands fail. After ten seconds the walk asks all later partitions at once whether they serve, and goes on with those that do.

**What it costs.** If a recovery takes several commands, such as two `trust-disk`, or `salvage --lost` and then `trust-disk`, each but the last fails. What it has done stands, and it says so.
So does a `salvage --lost` whose keys must first be copied, if that takes over ten seconds.

**Test.** `salvage_fails_if_it_could_not_look_at_every_collection`. No test has a damaged collection behind a closed partition.
