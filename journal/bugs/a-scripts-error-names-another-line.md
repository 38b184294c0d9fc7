# A script's error named another line than in Redis

**Found by** an independent test of scripts.

| when | cause | fix |
|---|---|---|
| A recursion through metamethods overflowed. | The sandbox's own calls counted among Lua's 200 nested ones. | The count begins at the script, as in Redis. |
| The `__newindex` of a raised table failed at level 2. | That level is Redis's handler, at its line 10 or 11. | The sandbox makes those two writes in a chunk of that name, at those lines. |
| A library's table was raised. | Redis's handler fails to write into it. | The sandbox gives that error. |

**Tests.** `a_recursion_overflows_at_the_same_step…`, `an_error_names_the_line_of_redis_own_handler`. The texts are those of Redis 7.0.

**Cost.** One more function in C.
