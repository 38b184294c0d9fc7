# `follow` of a cluster exits with 0, and lacks writes

**Who found it.** An independent test of the operator's commands.

**How it showed.** A worker wrote on for 4 s after the signal, mostly to one shard. `follow` waited for it and printed `stopped`. The pool lacked 21 of 28 writes to the other shards.

**Cause.** Each shard ended as soon as it had been quiet for a second, and nobody looked at it again.

**Fix.** The shards end in rounds, together (`follow/ending.rs`). The quiet second begins once the last primary has told its offset, and a shard goes on following while it waits for the others. Without `PSYNC`, all comparisons of a round lie within one stretch without events. Only that module can make the `Ending` that lets the command exit with 0.

**What it costs.** If one shard of a cluster without `PSYNC` finds a difference, all compare again.

**Tests.** `a_shard_that_was_quiet_is_followed_until_all_are`.
