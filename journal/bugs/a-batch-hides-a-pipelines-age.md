# A pipeline that ran in batches was never refused in time

**Symptom.** A client with no name sent 20,000 `INCR`s of different keys, allowed 3 s for all replies, and sent them again. Counters reached 4, with no fault.
[The rule](../patience.md) that refuses what has waited for 2 s never fired.

**Cause.** A connection looked at the age of its first waiting command at the top of its loop, before it took further commands in. A batch of writes takes all that wait, so there never was a first one.
The same held under `--order key`, and for any turn that left nothing behind.

**Fix.** It also looks once an empty pipeline has been filled. The same client then had its last refusal after 2.15 to 2.29 s in six runs of six, and gave up in three of three without that.

**Why no test saw it.** The simulator's gateways had the least memory that a thread can have. That pays for fewer calls than a pipeline holds, so each turn left some commands.
The first draft of `a_pipeline_is_refused_in_time_though_each_turn_leaves_no_command_waiting` passed without the fix for that reason. A recipe now says how much memory its gateways have.

**Wrong guesses.** That the cores were too busy, and that the gateway read the pipeline too late. Its socket was empty after 0.2 s.
