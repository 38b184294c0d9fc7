# A transaction answered with an error from a state that never was

**How it showed.** With no fault. An update that refuses unless two accounts add up was refused. A script that checks for room before it writes was told that its tag was too large.

**Cause.** Only a run that succeeded had its reads checked. An error from the first run, or from staging that run's changes, ended the call at once.

**Fix.** A run that fails counts as one that only reads, and needs the same second look. A refused write counts only if a look shows all keys as they were read, and the decision is
still pending. Otherwise the keys get intents and the change runs again. The limit of 16 MiB on reads counts only values that two looks found unchanged.

**Tests.** `an_update_is_not_refused_for_a_state_that_never_was`, `a_transaction_is_not_refused_for_a_write_that_it_would_not_make`.

**Cost.** A refusal takes one more look at each tag.

**Not kept.** To give all keys intents after every refusal is simpler, but each refused `MSET` in a full pool would then use up some of the reserve for deletes.
