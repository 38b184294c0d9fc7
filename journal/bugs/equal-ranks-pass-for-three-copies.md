# Twins on both followers passed for three copies of one state

**Found by** a review of the rewritten model of commit notes. The former model let a reader answer from any two holders at once, and the new one did not.
With that check put back, its counter-example left a twin on each follower. Reading the code for that scene gave three ways to a wrong answer, and the simulator showed each. None was tried on real processes.

**How it showed.** A primary's slot goes back. One twin reaches the first follower. The other's author misses that box, and is acknowledged by the primary and the second. Then the second follower drops out:

| when | what happened |
|---|---|
| after the first author's CAS there has lost, and before it has read the record | Both increments were acknowledged, 3 + 10 and 3 + 25, so one was lost. |
| between two gets of one server | The first get said 13, and the next 23, with the same version. |
| between a step's look at the slots and its read of the record | The step confirmed the twin that had lost. |

**Cause.** A state needs no commit note if both followers hold it. That was judged by their ranks, which twins share. It is sound only for an answer that comes from the second follower.

**Fix.**
- An author that has only the second follower's rank, and no proof, has the primary's note choose its state.
- A server that has compared only ranks remembers the state as secured for steps that hear the second follower, or do without the first.
- A step that has heard the second follower at a rank reads that state from no other replica. If the box drops out, the step fails, and the next asks the note.

**Cost,** by reading. Such an author takes about two more round trips, and needs its primary. A get that misses the second follower may secure a state once that it had taken for secure. No exchange is added while all three boxes answer in time.

**Tests.** The three in the simulator's `twins/equal_ranks.rs`. Each fails without its own part of the fix.

**What is left.** The model has none of these three. Its steps hear a slot and its record at one moment, and its servers remember no ranks. These rules are in `replica`, where it does not run them.
