# A slot that went back on one box gave stale answers, or blocked its key

**How it showed.** A slot on one running box went back to what it had held earlier. If another replica lagged, those two were a quorum, and a get was stale. If it was the primary's, every write of the key failed until the scrub came by.

**Cause.** Any two replicas were a quorum, though the third could be asked. And a primary that was behind its follower was always taken to have been heard too early.

**Fix.**
- Every step, and the quick get, hears each replica whose box is prompt. A put is absorbed only into a state above all that it has heard.
- A primary that is still behind when it is heard again is left out, so the view changes. It is never just raised, not by the scrub either: it may have forgotten a rank that it gave.
- A swap whose box says that it won, and then shows the old head, counts as unanswered, and its replica as damaged.
- Of two sound copies of a label, the later counts. A stamp that has gone back only makes its disk count as old.

**Tests.** Those in the simulator's `sectors.rs`.

**Cost.** A get takes three frames and not two, waits for the slowest of them, and takes one more round trip if it meets a write that is under way. It may have to finish a dead writer's put, which it could formerly pass by.
100 simulated servers that put one key finish 12,300 calls where they finished 16,100. More puts then race, which starved other writes of their bucket, so a plain put's wait now counts half in a claim.

**Not taken.** To acknowledge only after the third copy. That does nothing for a replica which was out of the writer's reach.
