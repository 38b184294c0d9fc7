# Some answers were not those of Redis

**How it showed.** With no fault, in the check's scenario `redis`, and then in a comparison with Redis 7.0 that had odder arguments.

| what differed | cause and fix | test |
|---|---|---|
| `GETEX` of an absent key or a hash complained of a bad time. A script that caught this stored other data. | We had followed Valkey. Redis looks at the key first, and Redis 7.2 is what we promise. | `getex_of_an_absent_key_ignores_a_bad_time` |
| An `EXEC` with an argument left its transaction open, and its keys watched. | Redis ends both whenever it refuses an `EXEC`, also for want of a password. | `an_exec_that_is_refused_ends_its_transaction_as_in_valkey` |
| An error that ended a script lacked `on @user_script:LINE`. Unless it was a text or had one in `err`, it was an "unknown error". | See below. | `an_error_that_ends_a_script_names_its_line` |
| A level of `error` that reached through `pcall` or a library ended the script. | See below. | the end of `same_as_redis.txt` |
| `cmsgpack.pack` took more than 4,000 arguments. | Redis has no room for them on Lua's stack. | the same |
| `SCRIPT FLUSH` with an unknown option flushed. `FUNCTION FLUSH`, `MEMORY USAGE` and `WAIT` took bad arguments too. | They were not looked at. | `odd_options_are_taken_or_refused_as_in_valkey` |
| An option with a zero byte, and a cursor such as `-0`, were refused. | Redis reads them as C does. | the same |

**Lines.** Redis reads a line off Lua's stack, where each function of a library is one frame in C. Ours are written in Lua, so they have more frames, and a tail call to one erases its caller's.
In the slow lane each has a frame in C, and `lua/frames.rs` leaves out what lies within that. What remains is Redis's stack. On a serving thread `error` and `redis.call` have such frames, which
covers the usual errors. Any other stack sends the script to the slow lane.

**Cost.** One more protected call for each `redis.call`; we have not measured it. A few rare errors now take the slow lane.

**A test that changed.** `random_commands_get_the_same_replies_as_from_valkey` demanded Valkey's order for `GETEX`. It sends the gateway the same commands as before, and still compares every byte.
But Valkey now gets such a `GETEX` as a script, which puts its answers in Redis's order.

**A second reader** compared thousands of random nests of `pcall`, `xpcall`, metamethods, tail calls and levels of `error` with Redis 7.0, in both lanes. None differed, but for the levels below. Two other things did:

- A `SETRANGE` beyond 512 MiB failed a whole transaction, where Redis fails that command alone. It had the same text as our own limit, which now ends in "of 1 MiB".
  Test: `a_string_that_is_too_long_for_valkey_too_fails_only_its_own_command`.
- `pcall()` with no argument complained of a nil value, and Redis of a boolean. Test: the end of `same_as_redis.txt`.

The words of `redis.set_repl` are those of Redis 7.2, as its source shows. Only 7.0 has others.

**Handlers.** A level of `error` that reached out of a handler of `xpcall` ended the script. Redis runs the handler on top of the frames that have failed. We ran it after those were gone, for Lua would otherwise
run it with the clock switched off. But the slow lane has no such clock, and such a level goes there anyway. So there the handler now runs in place. Only `pcall` calls a script's code from within a frame, by an error's `__index`,
and its frame no longer unwinds. Tests: `a_level_of_an_error_may_reach_out_of_a_handler`, and the end of `same_as_redis.txt`.

**A third comparison** with Redis 7.0 found these. Their tests are in `same_as_redis.txt` and `an_error_that_ends_a_script_names_its_line`.

| what differed | cause and fix |
|---|---|
| An error whose `err` comes through `__index` was an "unknown error". | Redis writes the place into the table and reads all back, with its metamethods. So do we now. |
| A stack that overflowed named no place. Within `redis.call` it had other words, or was blamed on the limit on memory. | A frame counted as a nested call from C, of which Lua allows 200, and Redis's functions count as none. In the slow lane it no longer does (`lua_setlevel`). An overflow that `mlua` reports is known for one. |
| A script could not catch its own `error('stack overflow')`, or an `assert` with such words. | Such errors were told by their text alone. The slow lane remembers the text that the script has raised. |
| `xpcall` called a handler that is a table with `__call`, and ended the script if it was nil. | Lua calls only a function, and otherwise answers "error in error handling". |
| Level 2 named a line in the `__lt` that `table.sort` calls, and in the `__index` of an error that `pcall` has caught. | Their caller is the sandbox, and its line was taken for a library's error. Such a level now goes to the slow lane, which finds every level on Redis's stack. |

After that, 3,000 random nests of `pcall`, `xpcall`, metamethods, tail calls and failing libraries, whose handlers probe 14 levels, were compared in both lanes, and 279 calls of `SETRANGE` at its limits, alone, in `MULTI` and in a script.
Only the first point below differed.

**That fix let a script catch its limits.** The text that it had raised was forgotten only when a `pcall` or a handler returned. So within the handler of an `error('not enough memory', 0)`, or after an `xpcall` whose handler is no function,
the real error passed for its own, and the script stored what it would not store in Redis. So did both overflows of the stack. The text is now forgotten before the handler is called.
Test: `a_script_cannot_catch_a_limit_by_raising_its_words_first`. And two or three calls from the limit, a real "C stack overflow" took the place of a script's own. Its handler then ran in the 25 levels that Lua keeps
for that case. A second overflow, which has other words there, now tells the two apart (`a_handler_does_not_run_beyond_an_overflow…`).

**Cost.** In the slow lane, handlers that fail into further handlers can be nested about 30 deep, where it was about 95. `assert` has a frame there.

**What still differs.** Redis's own handler of last resort is written in Lua, and so its line, `err_handler_def:10`, can appear in an error that ends a script: if that is a library's table, or if its `__newindex` raises one of level 2.
We name no such line (`an_error_names_the_line_of_redis_own_handler`). Where Redis 7.0 crashes, on an error table with no `err` or with an `__index` that fails, we say "unknown error".
The stack is shallower than Redis's, so a recursion of several steps may overflow at another of them (`a_recursion_overflows_at_the_same_step_as_in_redis`). Within a few arguments of 4,000, Redis may lack the room to pack a nested table.
