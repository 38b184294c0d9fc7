# `up` did not reopen a pool when another program had one box's port

**Found by** an independent test of [reopening](up-does-not-reopen-a-pool-that-has-its-copies.md).

**Cause.** `up` did without a box that died at its start, but the check of the ports came before that, and wanted them all.

**Fix.** The check goes by the same rule. `up` warns, and keeps restarting that box, which joins once its port is free. It cannot take another, for the map knows it by its address.
If what listens there is a box of this very pool, `up` still refuses: it may run on a copy of the directory.

At first `up` waited for that box to die, and so hung if the port was freed meanwhile, as an independent test found (`up_gets_ready_though_a_port_is_freed…`).

**Cost.** Such a start takes a few seconds longer. A port of a gateway, or for metrics, is still required.

**Test.** `up_does_without_a_box_whose_port_another_program_has_until_it_is_free`.
