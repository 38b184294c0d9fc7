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

**What still differs.** Within a few arguments of 4,000, Redis may lack the room to pack a nested table.
A level of `error` that reaches out of a handler of `xpcall` ends the script (`a_level_of_an_error_may_reach_out_of_a_handler`). Redis runs the handler on top of the frames that have failed.
We run it after those are gone, for Lua would otherwise run it with the clock switched off. The slow lane could note their lines beforehand, but each framed library function has unwound its own part by then. We have not built that.
