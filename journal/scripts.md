# Scripts that stall nobody

**Problem.** Every common lock and rate limiter for Redis is a Lua script, so without `EVAL` they all failed. A script must be atomic, and
an endless one must not hold up the other clients of its thread. Redis gives up the second: it blocks, and answers `BUSY`.

An update's closure runs on the serving thread, in the middle of a step, and may run again after a lost race. That is the right place for a
short script: it shares a swap with the other calls on a hot key. It is the wrong place for a long one.

| option | fault |
|---|---|
| Run every script in the closure, with a count of instructions | A limit that suits real scripts stalls the thread. And Lua cannot interrupt its C functions: one `string.find` can take years, `string.rep("", 2^31)` seconds, and a long pattern overflows the stack. |
| Run every script on another thread, on a snapshot, and write if nothing has changed | A rate limiter's key is hot, so its scripts would keep losing. A thread cannot be stopped either. |
| Estimate what each library call costs, and refuse the dear ones | The estimate for a pattern is far too high for most subjects, so good scripts would fail. |
| A millisecond in the closure, and then a process on a snapshot (kept) | Two ways to run a command. A slow script on a hot key may never win. |

Both lanes run the
same commands on the same `Draft`, so a transaction with a slow script in it needs no code of its own.

The first lane counts processor time and not wall time. Otherwise a busy machine would send a hot key's scripts to the slow lane.
A page fault still can, so a script that loses its race in the slow lane begins again in the first.

A slow script that may write has since come to [close its keys](bug-slow-script-commits-in-the-past.md), so what is said here of its races is history.

**An error undoes the script.** Redis keeps what a script wrote before it raised an error. Here the first word of an error says whether the
command was applied, and undoing costs nothing. A script that counts on Redis's way will notice.

**Wrong guess.** That Lua's own functions are safe to hand out. `unpack({}, 0, 2^31 - 1)` overflowed its check of the range, and ended the gateway.
It was found by trying the weaknesses that are known from Redis, and the sandbox now checks the range itself. The first lane shares its process with
the gateway, so another such bug in Lua would do the same. Whoever has the password is trusted that far.

**Wrong guess.** That counting instructions sees all that a script does. A reader stalled a thread for seconds with `gsub`: by an empty pattern, whose
estimate was zero, and by a replacement that was itself a C function. The clock is now read at every call too, also from C to C.

**Wrong guess.** That with two lanes an estimate may be as pessimistic as it likes. A pattern was priced as the subject's length to the power
of its repetitions. That made 9 million steps of `(%w+):(%w+):(%w+)` on 25 bytes, which takes about 100. So every run took the slow lane, where
20 clients on one key made each other lose: 18 calls were done in 3 s, and 33 refused.

| to price a search | fault |
|---|---|
| A better formula | The same pattern is short on one subject and endless on another. |
| Our own matcher in place of Lua's | Any difference between the two is a wrong answer. |
| Rehearse it with a count of steps, and then let Lua search (kept) | A search is made twice. The two must agree, which a test checks on 100,000 random searches. |

And a gateway's slow scripts on one tag now take turns, from the snapshot to the write. Short commands do not wait for that turn, or a slow
script could stall them. So those, and other gateways, can still overtake it.

The options were argued, and only the kept one was built. `gateway::scripts` has the attacks.

**What fuzzing found.** Ten minutes found no crash, but one slow input: a script of a few instructions that returns a table which holds another twice, 60 deep. The clock was read only while Lua ran, and making
the reply then held the serving thread for 160 ms. The clock is now read at each table of a reply too. Decoding 64 KiB of many empty arrays still takes 4 ms in JSON, and 9 in MessagePack.
