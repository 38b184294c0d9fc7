# The last long runs

[TESTING.md](../TESTING.md) says how each is run. [Earlier runs](earlier-test-runs.md) have their own entry.

## The check of the promises

At `53ce6691`, which has the last change of the product's code, all 105 scenarios ran with seed 7303: 5.6 million calls and 1,236 faults. They met no lost write, and no stale or torn answer.
Of 78 promises they kept 60 and broke 4, and 14 have no scenario. P21, P31 and P41 broke as in the table below.
P11 broke because a hold of 8 s was still there after 13. Its gateway had been paused, and woke with a clock that was 240 hours ahead. [The guarantees](../docs/guarantees.md) allow that while the time is in doubt.

At `8f663f3c`, with seed 7202, 89 of the 105 scenarios made 5.4 million calls and 1,139 faults before the run was stopped. They met no wrong answer and no lost write.
Of 78 promises they kept 57, broke 2, and did not reach 19. The broken ones were P21 and P31, in the ways that the table below gives.

At `d2719d99`, with seed 7101, 91 scenarios made 5.9 million calls and 1,113 faults, two at a time on four busy cores. They met no wrong answer and no lost write, and kept 55 of 59 promises.

| promise | scenario | what happened |
|---|---|---|
| P21 | `two-out` | Seven gets were refused for two boxes of another key of their transaction, a [known issue](../docs/known-issues.md). |
| P29 | `flicker` | One slow script of 5,790 calls ended unknown at its deadline. That fits a known issue, and was not traced further. |
| P31 | `bare` | Three boxes without a witness stayed closed after one came back empty, a known issue. |
| P41 | `redis` | The checker wanted an error's words and its place in a script from one server. The pool gives Valkey's words in Redis's form. |

## The search and the planted bugs

At `d2719d99`, 4 of 14,500 seeds from 150,000,000 on failed. In one, [a drained witness left too soon](bugs/a-drained-witness-leaves-a-trusted-disk.md), which is fixed. Three were false alarms of the audit. With the fixes, 1,250 more seeds passed. The aim was 100,000.

Of the 528 planted bugs, 411 were run, each against its script and one seed. Those missed 41, and more seeds caught 7 of them. **34 remain uncaught,** and most of those have had no real search.

The test that 300 seeds reach every rare path failed at `cd526f7a`, for none doubled an index under collections. Of 10,000 seeds 53 did so, and 52 at `8f663f3c`, so the test hung on luck. It now runs 1,500 seeds, and asks for each path in five of them.

A build whose `MGET` was made to tear its snapshot still passed the three simulated tests of snapshots. So they do not yet guard that promise.
The audit's `is_third_copy` excuses more than its comment says: during a split it also passes a state that two boxes have gone beyond, and never had.

## The fuzzers

They were built from `d2719d99`, with the three newest targets added. Each target ran on one core of a busy machine, with the address sanitizer. **None crashed.** Runs this short find only shallow bugs.

| target | seconds | runs |
|---|---|---|
| `backups` | 552 | 1,632,859 |
| `collections` | 642 | 1,179,681 |
| `commands` | 642 | 343,298 |
| `decoders` | 241 | 38,116 |
| `frames` | 241 | 74,775 |
| `handshake` | 241 | 20,797 |
| `links` | 241 | 1,030,921 |
| `posts` | 552 | 426,990 |
| `replication` | 241 | 2,830,259 |
| `requests` | 241 | 1,097,658 |
| `scripts` | 241 | 281,341 |
| `snapshots` | 642 | 1,065,484 |
| `users` | 602 | 693,163 |
