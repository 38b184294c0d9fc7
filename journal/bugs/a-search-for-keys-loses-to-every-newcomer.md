# Two clients of a script that numbers its keys starved each other

**Found by** an independent test of clients, with no fault. One of the two lost every race for 2 s, and was refused.

**Cause.** A script took its turn only after its second miss. So the one that had the turn still raced with each newcomer, which needs just two runs.

**Fix.** A newcomer waits from its first miss if somebody has the turn. To take the turn at every first miss would also make scripts wait that do not spoil each other.

**Not done.** A search still keeps the keys that it no longer needs. A run that is stopped for its time has not used all that it will, and would drop those too.
A writer that takes no turns can still starve a search, as a plain `SET` does a `SORT ... GET`.

**Test.** `clients_whose_commands_name_a_key_after_a_counter_are_all_served`.
