# A gateway's limits on memory, strangers and lateness

**Problem.** Three faults were reproduced at cd4b3cd.

- 100 connections each sent `MULTI`, 64 `APPEND`s to one 1 MB value, and `EXEC`: 193 KB in all. The gateway took 6.4 GB under
  `--memory-mib 1024`, every `EXEC` ended `UNKNOWN`, and a bystander's `PING` took 14 s. Memory was charged after it was made,
  and one step of the server ran all the updates without a pause.
- 6,000 connections without the password filled the budget. The largest holder, which was closed, was an authenticated reader.
- A gateway that started before the boxes answered nothing, and later applied a `SET` whose client had long gone.

## Memory

| option | why not, or what it costs |
|---|---|
| Lower the limit on one transaction | A step runs up to 255 of them, and a thread many steps. No limit on one bounds the sum. |
| Reserve 1 MiB before each read | A thread with 64 MiB could have 64 reads in flight. The main job has hundreds. |
| Commands work on a draft that asks before it allocates (kept) | An update that finds no room has fetched its values in vain, and runs again after its wait. |

The draft also changes a value in place and writes only its last state, so 64 `APPEND`s are one copy and one put. The same
attack now peaks at 50 MB, all 100 transactions are done, and the `PING` takes 0.02 s (one run, on a busy machine). Replies are
encoded only as fast as the client takes them.

Reads are charged when they arrive, because a value's size is not known before its record has been read. So the client library
bounds what is on its way: of values above 8 KiB, a server asks for 4 MiB at a time (`large_reads.rs`). And the keys that `MGET`s have in
flight are shared out among a thread's connections, as the reads of pipelines already were.

**Wrong guess.** That a get could wait for room inside its step. A step keeps the buffers of all its replies, each shared with other calls' large
values, so the peak did not fall at all. A get now ends its step before it waits.

1,000 clients each ask for many large values at once and read none, under `--memory-mib 64`. An idle gateway has 33 MB. One run each, on a busy machine:

| | peak before | after | a bystander's slowest `SET` before | after |
|---|---|---|---|---|
| `MGET`, 1 MB values | 153 MB | 178 MB | refused | 0.27 s |
| `GET`s, 1 MB | 267 MB | 146 MB | 1.8 s | 0.15 s |
| `MGET`, 30 KB | 264 MB | 157 MB | refused | 0.20 s |
| `GET`s, 30 KB | 122 MB | 105 MB | 0.29 s | 0.21 s |

**Wrong guess.** That the rest was values too. heaptrack showed that at the peak most of it was bookkeeping:

| not charged | at worst | now |
|---|---|---|
| The state of calls in flight, about 20 KiB each | 49 MiB | Each call beyond a connection's first is charged, and is begun only while half of the budget is free. |
| An `MGET`'s groups of keys, and its list of replies | over 20 MiB | They are charged, and a group needs no allocation. |
| With homes, calls in flight, also those of connections that had been closed | 90 MiB | A read is called off when nobody waits for it. |

With homes, values also pile up in the post while their client's thread lags. The 4-thread test then peaked at 128 to 167 MiB in five runs. So a home has
at most 8 MiB of them on their way, and beyond that drops a value and reads it again when there is room: 101 to 110 MiB in six runs.

The same attacks, with the process's peak in MiB, of which 17 are an idle gateway's. Three runs each, old and new in turn:

| | 1 thread, before | after | 4 threads, before | after |
|---|---|---|---|---|
| `MGET`, 1 MB values | 157 to 181 | 103 to 110 | 222 to 238 | 93 to 100 |
| `GET`s, 1 MB | 102 to 138 | 85 to 88 | 107 to 148 | 75 to 80 |
| `MGET`, 30 KB | 147 to 152 | 85 to 87 | 112 to 196 | 78 to 79 |
| `GET`s, 30 KB | 104 to 111 | 72 to 73 | 106 to 127 | 69 to 81 |

A connection's first call is still not charged, since that would close clients who do nothing wrong.

**Wrong guess.** That what was left was more uncharged memory. Seven attacks in a row took the process to 176 MiB with one thread, and 226 with four. But an allocator that
counted showed that at most 67 and 71 MiB were ever live, the cache's 8 included. The rest had been freed, and was kept: nodes never gave memory back, and blocks of
another size did not reuse it.

| the same seven attacks, peak in MiB; one run each | 1 thread | 4 threads | |
|---|---|---|---|
| never give memory back | 176 | 226 | |
| give it back at once | 94 | 115 | Every large value then costs page faults. The attacks took twice as long, or more. |
| give it back while the process is larger than its flags (kept) | 105 | 121 | A gateway within its flags is as fast as before. |

With 2,500 clients the peaks were 119 and 131 MiB, and under `--memory-mib 256` they were 330 and 294. The bound in docs/redis.md rests on these.

## Strangers

Refusing new connections once there are too many strangers would let them keep everybody out. So the oldest makes way.

**Wrong guess.** That a limit on a stranger's bytes also limits its work. Strangers ran on the serving threads, and 8 KiB hold 4,096
one-letter commands, each with a write of its own. 1,000 such strangers stalled a client for 2.3 s, and 1,000 TLS hellos for 0.7 s.
A further limit would have closed only those two ways. Now a gateway does as a box does, with the same code: strangers have a
thread of their own. The serving threads lost all their rules about strangers.

**Wrong guess.** That 1,024 places are enough, since a client logs in at once. When 4,000 TLS clients came back together and were short of processor time, each displaced another, and 202 were in after 20 s.

| for a crowd | fault |
|---|---|
| Spare young strangers, and leave the rest in the kernel's queue (not built) | That queue is first come, first served. A flood of silent connections would then delay every client. |
| Lend strangers the places of absent clients (kept) | They can hold more memory: by default 160 MiB more, and with TLS 256. A crowd of over 5,120 with TLS can still displace itself, unless `--memory-mib` is raised. |

With the places alone, 735 to 2,523 were in after 20 s, on a machine with three times more work than cores. Redis had all in after 8 to 18 s. A profile of the client showed why: rustls had it start each handshake
again with P-384, which cost it 3 ms where Redis cost it 0.7. So listeners do not offer P-384 for the key exchange. Then all were in after 5 and 6 s, and Redis took 7.

A client that has closed its connection frees its seat when its thread next looks, which is within a tick. So a newcomer waits two ticks for a seat.

| against guessing | fault |
|---|---|
| Delay the answer to a wrong guess | The guesser takes silence for "wrong", and opens more connections. |
| Lock an address out | Behind a balancer, one client with an old password locks out all. |
| Checks from one address take turns, with a pause after a wrong one (kept) | A client that shares its address with 1,000 guessers waits 5 s to get in. |

## Lateness

| a command's time runs from | fault |
|---|---|
| when it was received | A long pipeline on a healthy pool fails, since writes run one at a time. |
| when its turn comes | Behind a thousand failing commands, a write starts many minutes after its client gave up. |
| when its turn comes, unless failures or a pause have held it up for about a timeout (kept) | After a stall, writes to healthy keys on that connection are refused too, once. |

**Wrong guess.** That a call to dead boxes always takes its whole timeout, so that one slow failure would be the sign of a stall.
It can be refused much sooner, so the time that failures take is added up.
