# An export held half of a transfer

**Who found it.** An independent review of the known issues, in the simulator. An independent test of the core then showed it on real processes, in 8 of 30 exports.

**How it showed.** A gateway was killed as it committed a transfer of 7 between two accounts of 100. One read of the next export was 60 ms late. The export succeeded, and held 100 and 107.

**Cause.** The commit lay on the anchor's primary alone. It was from before the announcement, so it had kept nothing, and whoever heard it could commit it after the cut.
The export reads a decision once for each intent. It did without that box the first time, and finished the commit the second time.

The same write gave two more wrong answers, in the simulator:
- A get or an update after the cut missed it, and the export held it.
- A put after the cut missed it, took its ceiling from the other two replicas, and was then absorbed by it. So the export held a value that had replaced a later one.

**Fix.** `Heard::lack`, in [`evidence.rs`](../../crates/protocol/src/evidence.rs), says when a missing replica may hold a later state. While a notice is up, a call then commits a state on the other two before it answers, and a put takes no ceiling.
The export does the same for a decision. If there is no room for that state, the call removes the notices and goes on, and the export fails.

**Tests.** The simulator's `exports/open_writes.rs`. Four of its five fail without the rule, and the fifth shows that an export beside a lost box writes nothing.
The model of a bucket runs the rule in every configuration (`WriteLeftOpen`). One seed in eight of the search has a second storm with exports, each of which the checker judges as one read of all keys.

**Cost.** Nothing without an export, or with three prompt boxes. During an export, the first call on a bucket whose primary is late or out takes a write. So does a scan, for each such bucket, empty or not.

**Wrong turns.**
- A trial had the export obey the rule in every bucket. With a box out it would have written to a third of the index, empty buckets too. That is needless: a write that it misses in its only read takes effect after the cut.
- The rule first left out an incoming replica. The model found a step with the map of a move that has ended, to which the new primary is still the incoming one.
- Updates that change nothing confirmed their state by a way of their own, and missed the rule.
