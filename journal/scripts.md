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

A slow script that may write has since come to [close its keys](bugs/slow-script-commits-in-the-past.md), so what is said here of its races is history.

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

## Keys that a script was not given

BullMQ names a job's hash after a counter, or after the head of a list, inside its scripts. An update must name its keys before it runs.

| option | fault |
|---|---|
| Make the script a coroutine, which waits for each key | It runs inside a step, which cannot wait. Lua 5.1 cannot yield through `pcall`. |
| Stop at the first such key, add it, and run again | A loop over n keys runs n times, and reads n²/2 keys. |
| Guess that each is absent, go on, throw the run away, and add them all (kept) | A wrong guess may name keys that are not needed. Keys that lead to each other still take a run each. |

No error is raised in the script, so `pcall` has nothing to catch. A run that has guessed is thrown away whatever it returns, and so is the rest of its transaction,
which goes on meanwhile: a `MULTI` of many such scripts finds all their keys at once.

Of n scripts that name a key after one counter, all find the same name, one commits, and the others must search again. So those that have searched twice take turns in their gateway.

### BullMQ

A client of BullMQ sends all its scripts down one connection, where each waited for the one before. So up to 16 neighbours with the same first key share one update, and one search.

Jobs a second with BullMQ 6.9: one client adds them all, and then one worker does them. A gateway of one thread, the boxes (on tmpfs) and Valkey (no persistence) shared three cores
of a machine with a load of 80 on 32. These are the ranges of two or three runs in turn, with 200 to 1,000 jobs. One run without batches did not end in its 25 s, for each of the two long queues.

| queue, jobs at once | added: alone | in batches | Valkey | done: alone | in batches | Valkey |
|---|---|---|---|---|---|---|
| untagged, 1 | 69–77 | 70–83 | 950–1,800 | 47–77 | 48–67 | 1,200–2,350 |
| untagged, 32 | 74–75 | 215–380 | 3,600–5,600 | 56–62 | 81–143 | 1,660–2,800 |
| a small tag, 32 | 207–448 | 328–997 | 2,150–3,600 | 108–130 | 223–358 | 1,080–1,830 |
| a large tag, 32 | 111–145 | 660–1,232 | 4,400–7,400 | 51–69 | 112–281 | 1,280–3,480 |

That is about a twentieth of Valkey without a tag, and a fifth with a small one. The aim was a half. An untagged job costs the gateway 85 calls on buckets, 37 swaps and 5.5 ms.
The profile is flat: allocation and Lua's collector have about a tenth each. A script names a dozen keys, each of which gets an intent even if it is only read, and each of its runs reads them all again.
To come near Valkey, a queue would have to stay one swap at any size, as with a [tree of names](large-tags.md), and a script would have to run once.

**Long scripts.** Anything over 8 KiB took the slow lane at every run, because Lua's compiler cannot be interrupted and can take quadratic time. A higher limit alone would let one script stall a
serving thread for tenths of a second. Now another thread compiles scripts of up to 64 KiB, and serving threads load its bytecode. Calls a second, one at a time by `EVALSHA`, three runs in turn on an
overloaded machine. The second build was less optimised, so compare within a row.

| | 61 bytes | 9 KB | 40 KB |
|---|---|---|---|
| 0f18815 | 919, 653, 650 | 39, 42, 35 | 42, 38, 40 |
| with the compiler's thread | 465, 754, 395 | 451, 411, 717 | 547, 433, 576 |
