# One slow box kept new servers out

**Found by** an independent test of calls.

**How it showed.** Beside one box of six that answered after 0.45 s, a new gateway took over 3 s to serve. Beside one that took 2.7 s it never did.

**Cause.** A new node compared clocks only once it had tried every box. The attempt on a slow box neither failed nor ended before the node gave up.

**Fix.** Once more boxes are reached than untried, it waits for the rest only 0.75 s from its start, or 24 round trips. A silent box was left out in the same way before.

**Test.** `a_new_server_does_not_wait_for_a_slow_box`. On real processes the gateway served after 0.8 s in both cases (one run).
