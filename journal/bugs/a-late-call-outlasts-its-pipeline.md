# A pipeline outlasted its client's timeout, and was sent again

**Found by** a review of the known limits. In the simulator, boxes that stopped 1.9 s into a pipeline kept its replies back for longer than go-redis waits.

**Cause.** A command could wait 2 s for its turn, and its call then got 2 s more. Three relatives showed too:

- redis-rb waits one second for each read, and a call behind a write could take two.
- A pipeline's first write ran however long reads had kept it waiting, so its client could give up just after it was applied.
- The limit stayed at 2 s under a shorter `--timeout-ms`.

**Fix.** The calls of such a pipeline end a quarter of the limit after it, counted from their command's arrival. The limit is the timeout, and also holds while a write waits. For Ruby's clients a call behind a write ends after 0.6 s.

**Wrong guess.** That the calls could end at the limit itself. A write that began in its last millisecond would end unknown with no fault.
A quarter more [was not enough either](a-write-that-is-cut-short-ends-unknown.md).

**Cost.** A call late in a pipeline may have only half a second, so a shorter stall of the boxes fails it. A short timeout now cuts long pipelines sooner, unless they have patience.

**What is left.** A client whose timeout is shorter than the gateway knows. That also happens to a paused Valkey.

**Tests.** `a_call_that_begins_late_in_a_pipeline_does_not_get_a_whole_timeout_more` and its three neighbours.
