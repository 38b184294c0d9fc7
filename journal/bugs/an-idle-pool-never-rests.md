# An idle pool never rested

**Found by** an independent test of a sale. It used 0.2 to 0.4 of a core.

**Causes.** The reaper took every header of over four keys for work to come. And a dead writer's guard on an empty bucket looked to the scrub like a record to fold, which it never could.

**Fix.** The step that reads the whole header says whether anything expires soon. The scrub lifts such a guard by an ordinary write, which costs a living writer one more try.

**Tests.** `a_pool_rests_though…`, both.
