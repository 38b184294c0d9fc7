# Holds went by a clock that kept stepping

**Who found it.** The check of the promises, with seed 7301, in its scenario `clocks`.

**How it showed.** One gateway's clock stepped forward every 40 ms, for four seconds. Four other nodes had the right time. Three holds of a second were still there over 3.5 s later.

**Cause.** A step may be a pause, so votes count only if the node's clock has stood between two looks. This one never did, and so it got no verdict.
A node that [awaits a verdict](holds-in-flight-take-a-wrong-clock.md) takes no hold, but only if two other *machines* have backed it. Here all nodes had one boot id, as clones of a running virtual machine have.

**Fix.** Votes that cannot be counted are still looked at. If two such checks in a row find most clocks for the kept time, the node awaits a verdict too.
One check is not enough: those who really share the clock may have written their readings just before the step.

**Not taken.** Counting other processes as machines would refuse all holds while the clock of a pool's only machine keeps stepping. Counting the votes against the clock of the look before leaves the steps since then, which here were over 2 s.

**Test.** `no_hold_goes_by_a_clock_that_keeps_stepping_against_the_others_of_its_machine`, with the planted bug `endless-steps-are-unopposed`.

**Cost.** Such a node refuses holds until its clock has stood for a beat. In the first two beats, a hold whose timeout is too short to wait still goes by the later clock.
