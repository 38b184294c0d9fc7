# Transactions across tags

**The problem.** redis-py's default `pipeline()`, django-redis' `set_many` and any payment that touches two keys were answered `CROSSSLOT`. `MSET` and `DEL` were
done tag by tag, and could end half applied. [ARCHITECTURE.md](../ARCHITECTURE.md#transactions) says what was built.

## Choices

These were decided by argument, unless a figure is given.

**Where the new values wait.** Either in the decision, or beside each key. In the decision, intents could be written before the change has run, in the same
step as the read. But a committed transaction would then need space to finish, and on a full pool would block its keys. Staged beside the key, a value only changes its role.

**A pending decision first.** Percolator writes all intents at once, and leaves a marker when it aborts one, so that a late write cannot revive it. A marker can be removed only by
the clock. Writing the decision first costs one write in a row. In return an abort is just a removal, and nothing is ever left behind.

**Optimistic, then not.** The first plan aborted a transaction whose key had changed, and took the intents before the reads at the second attempt. But an aborted attempt changes its
buckets, and `WATCH` of an absent key takes that for somebody's write. So watching a free seat while incrementing a hot counter would nearly always have answered nil. Now a changed key gets its intent
all the same, and the change runs again.

**Keys that are only read** take intents too. Checking them once more after all intents are in would save their writes, but add a round, and a hot key could fail it for ever.

**Entries, not a new structure.** An intent, a staged value and a decision are ordinary entries with two bits of role. So copying, splitting, sweeping and scrubbing needed no new code.

## What went wrong

- A split writes the first entry that stays in the parent anew, under a new write id. An intent names its transaction by that id, so it became an orphan and was discarded, also after
  a commit. The simulator found it in 10 of the first 3,000 seeds, one of them as half a transaction.
- The model with all its actors at once has 43 million worlds. It passed, and is now run with three kinds of company in turn, in 390,000.
