# Scripts stored other data than in Redis

**How it showed.** With no fault. `cjson.decode` changed one double in five. `SCRIPT LOAD` in `MULTI` ran last, so the `EVALSHA` behind it failed and half a
transfer was applied. Every slow script drew the same "random" numbers. `pcall` gave a table where Redis gives a text. An absent key was decoded and hashed as
the word `false`. `1e21` was stored with all its zeros. And near 1 MiB of memory a sound script took its error branch, or did not, by chance.

**Cause.** The libraries were made from strict parsers and from memory, and sixteen scripts compared them with Valkey. The worse half of the kind: a script can
*catch* an error. So every limit of ours, and every text that we refuse and Redis takes, was a way to store something else in silence.

**Fix.**
- An error that Redis would not raise cannot be caught. It ends the script, and nothing has changed. That covers undeclared keys, missing commands and functions,
  our limits on sizes, and Lua's stack. A stack that cannot grow sends the script to the slow lane.
- JSON and MessagePack have decoders of our own, which take what Redis's take. `math.random` is Redis's generator, with a fresh seed for each run.
- A transaction first finds, for each `EVALSHA`, the script that it would meet in order.

**Tests.** `gateway::differential::scripts_answer_and_store_as_in_valkey` with `same_as_redis.txt`, in both lanes and both protocols;
`a_transaction_loads_and_flushes_scripts_in_its_order`; `gateway::scripts::a_script_cannot_catch_an_error_that_redis_would_not_raise`; `lua::tests`.

**Cost.** A script that probes for a command with `redis.pcall` now fails where it went on.

**What failed.** Rust's shortest digits for a number are not always Redis's: Redis writes 1e23 as 99999999999999990000000. The crate `dtoa` has its algorithm, Grisu2, but
rounds in another way. So `numbers.rs` has it once more.

**A second attack** compared 140 more scripts with Redis 7.0 and Valkey, and found these.

- **A transaction was applied in half where Redis applies all.** Redis goes on past a command that fails, and so did we, also if it failed only for a limit of ours: a key that
  a script was not given, `struct`, a hash above 1 MiB. Now `EXEC` answers with that error, and nothing has changed. Test: `a_transaction_is_not_applied_in_part_where_redis_would_apply_all`.
- `cjson.encode` raised an error that could be caught for a table with a key above 2^31, such as a time. Redis makes an object of it, on x86-64, and now so do we.
- So did `INCRBYFLOAT` for a hexadecimal or very large number. That error now ends the script, as does asking `rawget` for a global that only Redis has.
- A status or an error that a script returned was cut at 1 KiB, in silence.
- The wrappers of the string library put their own line into an error. Such a script now goes to the slow lane, which has no such wrappers.

**What still differs.** What `getmetatable` says of strings and libraries, for it must hide theirs. A reply that is nested more than 64 deep has an error at that depth. Some calls that lack an
argument, such as `rawset(t, k)`, succeed. The wording of errors that Lua's other libraries raise, and the order of `pairs` over keys of 32 bytes or more. Both also differ between releases of Redis.
