# A repeated upgrade brought deleted keys back

**Found by** an independent test of upgrades.

**How it showed.** An upgrade of real machines was killed. The old release served again, and deleted 100 keys. The second run said that it had compared 19,900 keys, and the pool had 20,100.

**Cause.** The second run wrote over the first one's keys, and the comparison asks only for keys that the old pool has.

**Fix.** A run that finds the mark of an unfinished upgrade first deletes every other key.

**The first fix brought a loss of its own,** which an independent test of it found. A run was paused while it deleted, another ended, and applications wrote. The first woke: of 1,000 writes it deleted 490, and gave 500 their old values. (Before the fix it did only the second.)
Now a lock keeps a second run on the same machine out. Against one on another machine, the mark names its run: a run deletes only versions that it saw while the mark was its own, copies a key only if it is absent, and looks at the mark every 100 ms.

That still let [its copies in flight land](an-overtaken-upgrade-still-writes.md).

**Rejected.** The old map's ballot in the mark: it saves only the deletes, and is one more thing to be right.

**Test.** `a_second_run_drops_the_keys…` and `a_paused_run_keeps_others_out…`.

**Cost.** One scan, and a get and a delete for each key of the earlier run. Each copy is a conditional write.
