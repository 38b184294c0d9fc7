# LCS answered nil beside a slow script

**Found by** an independent test of clients: 20 of 20 times, in a transaction that went to a helper process.

**Cause.** The form in which a helper sends replies back made nil of every kind that it did not list. `LCS ... IDX` answers with a map.

**Fix.** That conversion, and the one to Lua's values, name every kind, so a new one does not compile until it has its place. It costs nothing.

**Tests.** `a_map_is_the_same_beside_a_slow_script`, and `every_kind_of_reply_is_printed_the_same_after_it_has_been_packed`.
