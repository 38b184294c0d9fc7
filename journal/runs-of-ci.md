# Runs of CI

Each is `.ci/run` in a clean clone, on 32 cores.

| commit | verdict | cause |
|---|---|---|
| `33d6d2d8` | **Failed** after 38 minutes, beside builds and other tests, at loads of up to 127. It did not reach the tests of RDMA. | See below. |
| `18c203c0` | Stopped by hand after 19 minutes, to make room for a later commit. | The lints and all tests up to the fault runs had passed, and 16 of those 20. The search had not begun, and would have failed on seed 2655. |
| `ff6abfae` | Passed in 26 minutes. | |

| what failed at `33d6d2d8` | why |
|---|---|
| `small_requests_with_large_replies_that_nobody_reads` | [The reply to `COMMAND` took more than it was charged](bugs/freed-memory-is-given-back-late.md#a-flood-of-command-reached-the-bound). |
| `few_writes_end_unknown_under_overload_on_a_very_uneven_network` | [Writes were posted too late](bugs/slow-letters-leave-writes-unknown.md). |
| seeds 1601, 8675 and 9301 | [`expire` took a bare tree for a hash](bugs/the-librarys-expire-is-lost-on-a-hash.md). |
| seed 2655 | [A split repeated its first round](bugs/a-split-repeats-its-first-round.md). |
| `a_box_is_added_and_drained_amid_other_faults` | Refusals and five unknown outcomes on the overloaded machine. It is [not traced](untraced-failures.md). |
