# A put that ran again was absorbed by the same state until its deadline

**Found by** the first script for the fix in `9b322fd7`, which failed with that fix in place.

**How it showed.** A put is overtaken on all three boxes. Another writer then begins a view, and stops after its swap. The put was refused after five seconds, with all its boxes in reach.

**Cause.** Nobody may secure a state below a later view, so the put ran again. But it kept its ceiling, and the same state absorbed it each time. So it never got as far as to finish the view change.

**Fix.** A call that runs again takes a new ceiling. A later ceiling only lets fewer states absorb it.

**Cost.** Such a put may write where it could have been absorbed by another state below its new ceiling. That was not measured.

**Test.** `a_put_runs_again_if_the_one_that_absorbed_it_cannot_be_confirmed` fails without either fix.
