# An export that died while it closed its cut held a write twice

**Who found it.** `an_export_that_dies_in_any_phase_holds_no_call_for_long…`, on 2 of 30 seeds, once another change had moved its dice.

**How it showed.** A put took 100 to 104 ms, where the manual says that writes go on after 50.

**Cause.** After its wait, a write removed the notice only on the two boxes that had answered first. If it needed another step, and heard the third box first, it waited again.

**Fix.** It also removes a closing notice from the third box, without waiting for that. It costs a read and a CAS.
