# What came after Redis 7.2

**Problem.** The gateway copied Redis 7.2. Valkey's own suite showed what that leaves out, and Redisson's source showed that its
rate limiter, map cache and delayed queue all need Lua's `struct`. Since 7.2, Redis and Valkey have also drifted apart, so for a
newer command there may be two answers to copy.

**What was chosen.** A command is added if both servers have it, or if it is a small variant of one that is there. Where they differ,
the answer that is right by the command's own description wins, and otherwise the one that refuses bad input sooner.

| case | Redis | Valkey | here |
|---|---|---|---|
| `XREAD +` after the last entry was deleted | the newest that is left | nothing | Redis's |
| `GETEX` with a bad time, on an absent key | nil | an error | Valkey's. It was Redis's before, and a script in the random test had to reorder Valkey's answers. |
| `ZINTER` with an infinite score and a weight of 0 | | by the order of the operands in 9.1.0, and always 0 in 9.2 | always 0 |
| `XDELEX ... ACKED` of an entry that is gone, but unread or pending | 2 in 8.8, and -1 in 8.12 | 2 while it is pending | -1 |
| `SET ... IFEQ` with `NX` | taken by 8.8 | a syntax error | Valkey's |
| a field's deadline in the past | the event `hdel` | `hexpired` | Redis's, as for a key's |

Left out: Redis 8's arrays, members of sets that expire, `XADD IDMP` and `XREADGROUP CLAIM`, and Valkey's path hashes. Each is in one
server only, and most need a new kind of value.

## Three designs

**`struct` is in Rust,** unlike most of `cmsgpack` and `cjson`. In Lua the limits on time and memory would cover it for nothing. But the clock is
looked at on every call of a function, and Redisson's limiter unpacks in a loop, so it would have gone to the slow lane on a hot key
(argued, not measured). In Rust each call has a budget of steps instead: 64 for a letter of the format, and 1 for a byte.

**`SORT` finds its keys as a script does.** A pattern was refused, because a command names its keys before it runs. Scripts had since
learnt to guess that an unnamed key is absent, and to run again with it. `SORT` only had to ask the draft in the same way.
`KEYS` and `SCAN` in a script cannot use that: no step can hold that a key which nobody has named does not exist. They stay refused,
though deleting by a pattern in one script is a common idiom.

**A command may name its events.** They used to follow from its name and from the key's life before and after. That cannot tell
whether `XADD` has trimmed, or whether `XACKDEL` has only acknowledged. A first cure for the hash commands read the fields again
afterwards, and parsed their options a second time. Now the few commands that know more say so.

## What the comparisons found

- Random commands beside Valkey 9.1.0 and Redis 8.8.0 found that `LCS IDX` was nil in a script: no command had answered one with a map.
  Redis 8.8 itself answers twice to `SET ... IFDNE` with a bad digest and `GET`, which put the comparison out of step.
- Valkey's suite found that `HEXPIRE` with 0 often answered 1 for 2. A time to live counts from the latest clock, and a deadline is judged by
  the earliest. So one that is not positive is now over without a look at any.
- `unpack` stopped at 7,997 values because the sandbox passed it three arguments, and each takes a place of Lua's 8,000.
