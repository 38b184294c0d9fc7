# The search of a slow box held up every map

**Found by** `a_long_search_keeps_no_term_from_beginning`, on 4 of 24 seeds, once other fixes had moved its dice.

**How it showed.** After `recover-map`, one box took 450 ms for each read of its search. Another box that came back was still out after 3 s.

**Cause.** The mender searched on the session's connection, so each label, and each read of a note, waited behind a read of the search. Letting a box in takes about seven of those in a row.

**Fix.** The search reads on a second connection, under the session's pass.

**Cost.** One connection for each turn of a search.
