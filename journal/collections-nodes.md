# Keeping a collection's nodes

The figures and trials here are of commit d7466306, or of the way to it, unless a section says otherwise. That commit has another agreement, and a gateway with commands for collections.

**Problem.** [The tree](collections-tree.md) has no I/O. Somebody must store its nodes, fetch them for commands that cannot wait, and free them, while any server may die and
any key may be overwritten, renamed or expire. A string must pay nothing for that.

**Chosen:** a [layer in `client`](../crates/client/src/collections/mod.rs), inside `Server::update`. ARCHITECTURE.md has the protocol.

## Choices that were argued, not measured

| question | chosen | not chosen, and why |
|---|---|---|
| Where is a miss dealt with? | In the update itself, so plain commands, `MULTI`, scripts and Rust programs share it. | In the gateway: the library would need a second copy. |
| How does a command tell of a rename or a deletion? | It does not. A review compares the keys before and after the run. | A hook in each command: the next command would forget it. |
| How is a node placed? | Two bytes at the end of its name steer its checksum to the hash slot. | A slot in the name: all that places a key would need a branch. |
| A rename to another hash slot | It moves the root, and the nodes follow in the background. For that while the key needs two sets of boxes. | A copy within the call: ten million members do not fit in a timeout. |
| Its tether | A list of leads, to which a rename adds before it commits. | A transaction on the tether: no bits are left for a staged hidden entry, and a rename within a tag would stop being one swap. |
| `WATCH` and installs | The root carries the version of the last command. | An install that keeps the key's version: a transaction would then write back the older root, whose nodes are freed. |
| Who lists a job? | A task for each key, whose updates share the commands' swaps. | The command: each would have to deal with a listing in doubt. |
| One decoding for each swap | A server keeps its last roots by the id of their write, so a busy key is never decoded. | One queue for all connections: deadlines and recalls would be written twice. |
| How are dead nodes found? | The reaper's survey, through the flag in the head that it reads anyway. | A walk of its own: a pool without collections would pay for it. |

## What went wrong

**A write starved beside another server's jobs.** Each job replaces the top, so a write with a cold cache fetched its path only to find another. The script has one of 56 steps, no cache and 150 ms.

| tried | in the script |
|---|---|
| At the third void run, strike out the job. Its server then rests for twice the job's time. | Refused after five void runs. The rest was shorter than the fetches, and the backlog that had built up meanwhile held the write back. |
| List a job that does nothing until the call ends, and let that call add to three times the backlog. | Some calls got through, but each void run cost 40 ms, and one ran out of time. |
| The same at the second void run. | Still refused: it read the tree twice. |
| The same during the first, once the call has fetched twice and another server's job is listed. | All ten calls are done, on both pools. |

**That halted too eagerly,** and [has been replaced](#a-write-keeps-its-turn). Three gateways each added 15,000 members to one sorted set of 100,000, on 16 connections with pipelines of 16. One gateway alone added 11,000 to 21,000 a second.
Each row is one run, on four shared cores of a machine with a load average of 70 to 80.

| a call may halt | adds a second, all three | p99, ms | the script above |
|---|---|---|---|
| **at once, as it did** | under 3,000: none had ended after 15 s | | passes |
| after an eighth of its time | 3,000, in equal shares | 880 to 1,270 | fails |
| never | 5,800, with one gateway twice as fast as the others | 180 to 1,720, of a timeout of 2,000 | not run |
| after an eighth, or at its third fetch for one state; and the backlog is tripled only beside a job that is known to be another server's | 19,000 | 80 to 370 | fails |

The last seemed the one to go on from. That was a wrong guess: all four kept the cause.

**The mender took 27 to 44% of a core** beside one sorted set and one list, with the pruner reading nodes at the scrub's pace. It also freed replaced nodes before their readers had done.
Live nodes are read at an eighth of that pace, and tethers have a lane of their own, so a dead collection does not wait behind them. One later reading, scrub included, was 20%.

## Figures

`valkey-benchmark -c 50 -P 16 -n 200000 -r 2000000`, in turn with Valkey 9.1 without persistence. The gateway had one thread and its thread for jobs, and was built without link-time optimisation.
The whole pool and the load shared four cores of a machine with a load average of 94, so only the ratios mean anything. An earlier pair, with 300,000 to a million calls and a load average of 20, is in the last column.

| | a second | Valkey | ratio | µs of processor, both threads | Valkey | earlier ratio |
|---|---|---|---|---|---|---|
| `ZADD` | 11,900 | 33,200 | 0.36 | 41 | 15 | 0.22 |
| `ZRANK` | 45,900 | 101,200 | 0.45 | 11 | 5.5 | 0.28 |
| `ZPOPMIN` | | | | | | 0.27 |
| `LPUSH` | 32,400 | 241,000 | 0.13 | 15 | 1.8 | 0.16 |
| `RPOP` | 32,700 | 125,800 | 0.26 | 14 | 3.3 | 0.20 |
| `SETRANGE` of one byte | 40,500 | 214,800 | 0.19 | 10 | 1.8 | |

The guess was that copying and encoding the root for each connection's call was the worst cost. But a command on a string of one byte takes two thirds of a push's time, and in a profile of pushes
all copying and encoding was 13%. So the calls of one swap still encode the root one by one.

## A write keeps its turn

These figures are of this agreement, from the simulator, and are one run each.

**Problem.** The script of the starved write was an expected failure. And where 35 servers may change one string with no refusal, 34 of 591 adds to one sorted set were refused.
The cause was not the fetch. A void run ended its call, and the next began as a newcomer, at the back of a line that is longer than a top lasts. A halt then cost two more writes in that same line, and threw a job away.

`ppool-sim crowd --members 50000 --round-trips 3000` has the nodes of a real pool. Each cell has the calls that ended, how many of them were refused, and the p99 in round trips, of the slowest act.

| | 35 servers that `join`, 7 ms | 16 servers of 32 callers that `join,requeue,rank`, 2 ms | 3 servers of 256 callers that `join`, 0.2 ms |
|---|---|---|---|
| halts | 591, 34, 280 | 9,082, 15, 942 | 21,927, 0, 248 |
| no halts | 590, 27, 274 | 14,506, 0, 701 | 40,079, 0, 188 |
| no halts, and a call keeps its age | 584, 2, 256 | 12,513, 0, 668 | 40,950, 0, 245 |
| the same, with halts after an eighth of its time | 584, 2, 256 | 8,254, 30, 971 | 40,950, 0, 245 |
| no halts, its age, and a claim from its second void run | 582, 0, 243 | 12,193, 0, 566 | 29,978, 0, 211 |
| **no halts, its age, and a claim while it fetches** | 593, 0, 241 | 12,870, 0, 338 | 31,256, 0, 228 |

**Chosen:** the last, which alone leaves the slowest calls far from their deadline. The claim costs a quarter of the rate where three servers are saturated, for the bucket rests during a fetch. `halt.rs` is gone.

**A transaction makes no claim.** With one, 8 servers that `join-across-tags` at 2 ms ended 74 calls and refused 3. Without, it was 125 and 1. The guess is that the claim holds up the tidying of the intents that its maker waits for.

**That table had one seed, and flattered the choice.** On 40 seeds the script of the starved write still failed 6 times. These followed, each on top of the last:

| change | the script fails |
|---|---|
| Readers make no claim. They had cut a lone writer from 169 calls to 107. A server that runs jobs always listens for claims, a claim is renewed, and a listing outlasts the line. | 3 of 24 |
| A call that has fetched may add to a longer backlog. | 7 of 40 |
| A wait for a job is no part of a call's age, and a server that runs jobs claims at its first miss. | 6 of 40 |
| **A server's own batch does not sleep long for the claim of its own call,** which comes back to the queue behind it. That call runs before an install. | 0 of 40 |

With other luck it then failed on 1 of 12, so it is a known issue. The first three were guesses, and the last came from a trace. Which of the three are needed beside it was not measured.

**Left open.**

- 35 servers at 7 ms have refusals on 9 seeds of 12, up to 43 of 535 calls, where a string has none. 28 servers have them on 6 seeds, and 20 servers one each on 4. In the one run that was cut short to see,
  all came within 600 round trips of the filling. The guess is that the root is still large then, and its job's install stands in the same slow line. That guess was right, but to let the install go first has a price, and was not kept. Each row has 12 seeds of 1,000 round trips.

  | an install | refused, of about 2,580 | the script of the starved write fails | `busy_servers_do_not_keep…` |
  |---|---|---|---|
  | stands in line (as it is) | 105 | 0 of 40 | passes |
  | counts as having waited for half a timeout | 0 | 23 of 40 | not run |
  | does so after 32 round trips | 1 | 1 of 40 | not run |
  | does so after 64 | 4 | 0 of 40 | fails, with a p99 of 570 round trips for a limit of 500 |
  | does so after 128 | not run | not run | passes |

  An install takes away the nodes that those in line have fetched. To have it go first only while the root is large has not been tried.
- Transactions that race for one collection are still refused now and then: 4 of 192 calls, among 8 servers of 2 callers of which half were transactions. The same crowd on a string had 2 of 242.
- One server with 3,000 callers at 2 ms ended 16,243 calls and refused 3,526. That is 5 calls for each round trip, where three servers of 256 callers reach 10. The guess is that all who wait for a job run again after each, mostly in vain.
- One step adds at most 1 MiB to a collection, for that must fit in its root. Sidekiq's `push_bulk` sends 1,000 jobs at once by default, from memory, and so passes that with jobs above 1 KB. The refusal loses nothing.
  To lift the limit, a call would have to store nodes before its swap, under a listing of its own.

## A swallowed miss

A closure that turned an error into a default was right while its collection was small, and silently wrong once a node had to be fetched. A warning in the documentation was all that guarded against it.
Now the desk notes each node that a command has lacked, and voids the run whatever the closure returns.

## What a salvage costs

A lost tether makes the pruner free every node of its collection, though they were sound. A second tether in another bucket would prevent that. It was not built: the loss of any other of the collection's buckets
damages it too, `check` names it in both cases, and no read is wrong.
That was the wrong conclusion, and [both losses are now made good](bugs/a-salvage-costs-a-whole-collection.md).
