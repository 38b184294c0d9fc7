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

**A third attack** stored the outcome of 150 odd calls.

- **`INCRBYFLOAT` lost digits in silence.** Adding 0 to 9007199254740993 stored 9007199254740992, for it had 53 bits where Redis has 64. `floats.rs` now rounds as x86-64 does.
  The cost is Redis's noise in the last places: 1000.1 + 0.1 was 1000.2, and is 1000.19999999999999996. Test: `sums_of_floats_are_stored_as_in_valkey`.
- `getmetatable` said `false` of strings and libraries, and `rawset`, `rawget`, `xpcall` and `redis.set_repl` took calls that Redis refuses. Each let a script take another branch. They are
  now as in Redis, or end the script.

**What differs and does no harm.** A reply that is nested more than 64 deep has an error at that depth. `pairs` takes keys of 32 bytes or more in another order; Redis 7.0 and Valkey differ in that too.

## The words of an error that is caught

**How it showed.** A script that caught an error of a library, and stored its text, stored other words than in Redis.

**Cause.** Redis's text has the script's line, and the name by which it called the function. Ours are written or wrapped in Lua, so that the clock covers them, and a tail call to Lua leaves no trace of either.

**Fix.** Such a function is called through a frame in C (`lua/frames.rs`), which raises its errors again by Lua's own `luaL_argerror` and `luaL_error`. The libraries check their arguments in Redis's order and words.
On a serving thread only `cjson`, `cmsgpack`, `error` and `setmetatable` have such frames, and an error of any other sends the script to the slow lane. What still cannot have Redis's words ends the script:
a handler of `xpcall` that fails, an insert into a library's table, and an unknown option of `EXPIRE` that is long or not printable.

**Tests.** `an_error_of_a_library_is_stored_in_the_words_of_redis`; `errors_of_libraries_are_stored_in_the_words_of_valkey`, with some 37,000 calls; the last part of `same_as_redis.txt`.

**Cost.** The gateway's only `unsafe` code, about 20 lines. One more protected call for each call of those functions. An error of `bit` or `math.random` now takes the slow lane.

**Not taken.** To end the script would break `pcall(cjson.decode, redis.call('GET', key))` on an absent key, which is common and never looks at the text. A safe function of `mlua` cannot raise a plain text.

**An attack on this fix** found three more.

- **One script could keep a serving thread for as long as it liked.** The frame takes an error's text apart with a pattern, whose time grew with the square of a text that the script can choose. Nothing interrupts that:
  60 KB took ten seconds. The pattern is now linear. Test: `no_text_of_an_error_keeps_the_thread`.
- A script's own error that began like a library's, with `sandbox:1: `, was caught without those words. It now ends the script. Test: `an_error_of_a_script_is_not_reworded_as_that_of_a_library`.
- A script could catch the error of a subcommand of `MEMORY` that only Redis has.

Recursion through each kind of frame, 7,990 arguments and results, metamethods that raise, and endless loops of caught errors all ended within their limits.

**Found beside it,** by the comparison from outside:

- `MULTI` queued a subcommand that is unknown or has too few words, and `EXEC` applied the rest. Redis applies nothing. Test: `a_transaction_with_a_bad_subcommand_applies_as_much_as_in_valkey`.
- `HSCAN` of an absent key complained of its options, which a script could catch. A command's error lacked the field `ignore_error_stats_update`.
- A script could not catch the error of a `PING` with two arguments, and an unknown command's arguments were quoted beyond a zero byte.
- A number beyond 64 bits that a script returned was not the one that x86-64 makes of it, and a status or an error that is not UTF-8 lost bytes.

Where Redis 7 and Valkey differ from each other, we follow one of them in the words of `redis.*`'s own errors. For the rest, see [the last differences](answers-differ-from-redis.md).
