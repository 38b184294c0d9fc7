# A put ended unknown, though nothing failed while it ran

**Found by** a script of the simulator, which was expected to fail.

**How it showed.** One box was out, and the witnesses' notes on another had been damaged. A put met that only after its swap, and ended unknown.

**Cause.** The damage was blamed, for only the mender's next tick mends it. But that comes within a second, and the call had two. It gave up early, by the rule that refuses calls on a partition which is down.

**Fix.** While a write is in doubt, a box that only lacks witnesses does not count as down (`Retry::is_hopeless`).

**Not taken.** To let a server fill the note. With an old map it would take the notes of a new series for damage.

**Test.** `noise_in_the_notes_leaves_no_later_put_unknown`.

**Cost.** If the witnesses are really gone, or no mender runs, such a write ends unknown at its deadline and not at once.
