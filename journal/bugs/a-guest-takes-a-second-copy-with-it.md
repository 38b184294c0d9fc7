# A guest was given up with one of a write's two copies

**Found by** reading: the entry on [guests](../guests.md) called it a cost. An independent test of the known losses then showed it with separate processes.

**How it showed.** A box was dead, and its replicas had been rebuilt as guests. While a second box was paused, 200 writes were acknowledged on a guest and a third box. The guests' host filled up, and the mender gave them up.
When the third box was lost, 22 of the writes went with it.

**Cause.** `shed_guests` asked only whether the two other replicas were active and present. An active replica may lag in any bucket.

**Fix.** A guest [retires](../retirements.md), and that entry has the costs. The other maps that drop a replica were read for the same mistake:

| a map drops a replica | why no second copy goes |
|---|---|
| at the end of a move | The incoming replica has every committed state. |
| that is still incoming | The one that it was to replace has all that was committed with its help. |
| on an old or empty disk | No step can use it, and the other two are first brought level. |
| in a fork, or after `--lost` | Its box is out, and an operator has accepted the loss. |

**Tests.** `a_guest_takes_no_second_copy_of_a_write_with_it`, `a_guest_takes_no_second_copy_with_it_while_writes_go_on_without_a_box`, and the audit of every map in `audit/drops.rs`.
