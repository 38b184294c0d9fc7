# Bug: a drain waited for ever for a dead witness

**Found by** an independent test of the fixes to the lists of witnesses.

**How it showed.** With a witness-only box down, `drain-box` and `replace-box` moved every replica and never ended. They said that no box had room.

**Cause.** A box that was leaving kept its place in a list until its successor had a note, however long that was out. The commands knew of no such wait.

**Fix.** The wait ends once the successor has been out for `--rebuild-after`. It then gets the place without a note, so the pool is as fragile as before the drain, and no more. Until then the commands name it.
A list of two would have served through one more loss. But it lets a box pass by one note, so a disk could go back unnoticed.

**Cost.** Such a drain takes until `--rebuild-after` has passed.

**Tests.** `a_box_is_replaced_beside_a_dead_witness`, `no_box_that_is_gone_holds_up_a_drain`, `a_drain_names_the_witness_that_it_waits_for_and_ends_once_that_is_given_up`.
