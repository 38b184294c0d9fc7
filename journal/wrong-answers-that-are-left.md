# The wrong answers that are left below the gateway

Two faults on one key are beyond the promises if one of them is a medium that lies. For each case that remains, this says whether it is such a case, and whether any design avoids it.

| case | beyond the promises? | can a design avoid it? |
|---|---|---|
| A box forgets a write, and a second is out of reach or slow | Yes | No |
| A box forgets a write, and others only lack room | **Not by the letter** | **Yes** |
| A box goes back with its memory while a writer is paused | **No** | **Yes,** at a round trip for each write |
| `recover-map` beside a box that has forgotten a whole replica | Yes | Only by refusing sound keys |
| [An export beside a dead server's write](exports.md#what-is-left), after four faults | **No** | **Yes,** if cuts may fail with no fault |

## A box that forgets, beside one that is out or slow

Take two runs, in which A says nothing until a call's deadline. In the first A is dead, and B and C have all writes, so the call must be served. In the second a write was on A and B, and B has forgotten it.
The server sees the same in both. To it a slow box is one that is out, and a longer wait only moves the limit. Tests, expected to fail: `two_pairs_commit_no_rivals…` and `a_box_that_has_revoked_a_lease_is_heard…`.

## The same beside a full box

A full box answers, so that argument does not hold. Every look hears it, so a write that was acknowledged before a call began is safe. What is left is a race: one writer commits on B and C, B forgets that,
and another, which had looked before, commits on A and B because C has no room for it. If the first did without A because that was out, the case is the one above. If A only lacked room too, no box was out.

The second writer could read C again after its seal. It would then find two states that are firm in one round, which the rules of agreement exclude and no step knows how to end. That needs a new rule and its proof,
for two full boxes, a lying one and a race at once. It was not built, and the case has not been reproduced.

## A box that goes back with its memory, while a writer is paused

A calm commit takes three votes as if they were held at one time. [Seniority](rounds.md#wrong-guesses) bounds the time between them, by the writer's clock. That clock counts a suspend, but not a pause of the whole virtual machine.
So a box may go back between two votes, take a rival, and win the tie once another box is out. Only one disk has gone back, so the promises cover this.

Reading all three heads again after the last answer needs no clock. A put would then take three round trips and not two, always, against a restore of a box's memory, a paused machine, a race and an outage within one write.
We did not pay that. A box that is started afresh is of a later generation, and needs no clock. The case has not been reproduced.

## `recover-map`

Most labels are lost, a box has silently forgotten a replica with all its records, and another box of that partition is out. The boxes in reach then hold the same bytes as if the replica had never moved, and in that
case two sound boxes must serve. To wait for all three [was tried](bug-recover-map-forgets-a-doubling.md), and failed five scripts that demand just that. It is done wherever no move has been found, so it takes two lost moves.

## Refusals that stay

- **Three bare boxes that all restart, one of them empty.** The empty one may have had the only note that exposes another as old. No design can tell, so such a pool waits for `trust-disk`, as the promises say of it.
- **Noise that passes for a trace.** Beside a wiped head a mark has only that head's 14 bits of check. Its three words have no spare bit, so more takes a larger slot, and every get would read that.
