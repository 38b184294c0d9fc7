# A repeated upgrade brought deleted keys back

**Found by** an independent test of upgrades.

**How it showed.** An upgrade of real machines was killed. The old release served again, and deleted 100 keys. The second run said that it had compared 19,900 keys, and the pool had 20,100.

**Cause.** The second run wrote over the first one's keys, and the comparison asks only for keys that the old pool has.

**Fix.** A run that finds the mark of an unfinished upgrade first deletes every other key. That deleting made two runs at once more dangerous, so the mark now names its run, and a run that has been overtaken fails instead of removing it.

**Rejected.** The old map's ballot in the mark: it saves only the deletes, and is one more thing to be right.

**Test.** `a_second_run_drops_the_keys…`.

**Cost.** One scan, and a delete for each key of the earlier run.
