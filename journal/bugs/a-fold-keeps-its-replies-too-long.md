# A pipeline of slow scripts was applied again and again

**Found by** an independent test of clients.

**How it showed.** Four redis-py clients each pipelined 64 calls of a slow script on one key. They asked for 256 seats, and 1,916 were sold. No reply came for over 5 s, so redis-py sent everything again.

**Cause.** A turn's replies leave when it ends, and a turn could be any number of calls one after another: a fold of up to 64 updates (256 with `--order key`), a batch of reads on hot keys, or a walk of the index. Replies of earlier turns waited too, since nothing was written during a turn.

**Fix.**
- A turn that has a reply begins no further call after half a second.
- With `--order key`, a fold that ends early may leave replies of other tags behind its next command. They wait in their commands' places, and no refusal takes them out.
- A connection writes during a turn, and while it waits for memory.
- `KEYS`, `DBSIZE` and the flushes end with an error after 3 s, if they come from redis-py behind a write of the same pipeline. By themselves they take as long as they need.

**Not built.** A deadline for every walk: `DBSIZE` would never answer on a large pool. Refusing the rest of a long fold under `--order key`: calls would fail with no fault.

**Cost.** A long fold takes more turns. A long walk in such a pipeline must be sent by itself.

**Tests.** `a_long_fold_answers_as_it_goes` and its twin for `--order key`, `a_reply_does_not_wait_for_the_command_behind_it`, `a_long_walk_behind_a_write_ends_before_redis_py_gives_up`. The first case now sells 256.
