# Checks that were put back

**Problem.** An independent reading of all changes to the checks between 882a5aae and 815b8476 found several that could hide a loss. These are the ones that have been dealt with.

| check | what it hid | now |
|---|---|---|
| The audit of promises, amid a split | It passed a server's swap if any two boxes showed that rank or more: a twin, a dropped state, or the target itself. | Two other replicas of the present map must durably have that very state, or have gone on from it. |
| The audit of fences | It compared seqs alone, counted an unreadable replica as a holder, and outlasted the doubling. | The same rule, in one place, and only amid the doubling. |
| A write whose home is late | A pool was thrown away if its probe ended unknown. It ran three pools, and six of sixteen failed. | Another append settles the probe, and the write is judged. It runs sixteen. |
| `MGET` across tags | A build that returned its first pass unchecked passed all three tests. | A script holds up the home of one key while a transaction commits. That build fails it. |
| The model of a box that goes back with its memory | Its search in `cargo test` had no view change. | It has one again, for about 5 core-minutes. |
| Noise that passes for a commit note | The scripts planted random words, which hardly ever pass. | One plants a valid note that is ahead. |

**The first form of the audits was too lax,** as a second reader found. It remembered a state from its swap on, for good, so one that both holders had lost in a power loss still excused.

**The six failing pools were past two limits.** They had been taken for threads that revoke each other's leases in a circle, and for a bucket full of dead transactions' remains.
The simulator sizes a box's table of leases for its servers, and that test starts six gateway threads instead. A trace showed a thread that could claim no slot, and so ran grace again and again.
The other two pools had records of six entries. An `MSET` of two present keys that share a bucket needs seven. With a lease for each thread and room for seven, all sixteen pass.
A second reader agreed by the arithmetic, if the menders' leases are counted. Whether threads that have a lease lose it needlessly in a full table was not looked into.

**Two forms of the `MGET` script showed nothing.** They held up the boxes of one key. The quick get then declined, and the command ran as a transaction. Only switching the bug on told us so.

**Not done.** The audit of witnesses still excuses every even list, for it cannot tell a late box from one that is out. The fault runs send no `MGET`.

## What a reading of the latest fixes suspects

Each has since been run in the simulator.

| suspicion | outcome |
|---|---|
| A salvage stops tying a bucket's roots at the first damaged tether, so it may miss an outdated root behind that, and end well. | It did stop, which is [fixed](bugs/an-old-name-frees-the-nodes-of-the-new-one.md). It did not end well, for it names the root whose tether is damaged. |
| The expiry of a renamed collection's old name, brought back by a salvage, may free the nodes of the new one. | Not so: an expiry writes nothing, and the pruner went by the new name. A delete, a write or a rename of the old name did, which is fixed with the above. |
| After a refused `SELECT 1`, an `EXEC` with `SELECT 0` that answers nil lifts the hold on later commands. | True if its `WATCH` had been refused, and [fixed](bugs/a-nil-exec-lifts-the-hold.md). |
| A sent write is followed up for 0.25 s, which leaves Ruby's clients 150 ms before they send a pipeline again. | That is the margin, and [a chosen one](bugs/a-write-that-is-cut-short-ends-unknown.md). `a_write_that_is_followed_up_ends_before…` stalls all boxes at eight moments, and has each reply within 0.9 s. It was not timed on real processes. |
