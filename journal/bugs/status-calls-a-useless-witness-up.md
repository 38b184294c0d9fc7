# Bug: `status` called a useless witness up, and counted no key as down while all were refused

**Found by** three independent tests: of the tools, of disks, and of the promises.

**How it showed.** A witness-only box ran on another's file, or on one that was too small, and was `up`. After the loss of a box every key was refused, `partitions_down` was 0, and no alert paged.

**Cause.** `status` only dialled a witness, and counted a partition as served by any two active replicas. The gauges come from `status`.

**Fix.** [It goes by the servers' rule](status-ignores-witnesses.md). A witness is `blank` unless it has its own nameplate, and a sound note of each box that serves and lists it. An open box that its witnesses expose no longer counts.
While no box shows a map, the witnesses keep their gauges, by a dial.

**What it cannot see.** It takes every move to be one that a server can veto, which is untrue in a move's last few round trips. A box whose lease slots are all taken cannot be read, and is taken to be in order.

**Tests.** `keys_that_lack_a_box_and_their_witness_are_counted_as_down`, `a_witness_on_another_ones_file_is_not_called_up`, `a_box_and_the_witness_are_an_outage`, `status_does_not_count_a_machine_that_is_restored_with_its_memory`.
