# Fault runs, and the cores that they need

**Problem.** CI failed twice on tests that mostly passed by hand: once on scripts that race through two gateways, and once on those and seven `chaos` runs. Its output lacked the verdicts. What we can reproduce are refusals.

All fault runs started at once. They kept 120 to 260 threads waiting for 32 cores, and a `chaos` run got 1.6 cores where alone it uses 3.5. The host is shared, and at times gives about 12 cores:
it took 51 to 57% of the time when we wanted all, and 1 to 8% when we wanted 12.

| a `chaos` run | a cold get, ms: median, p90, p99 | refusals |
|---|---|---|
| alone | 0.7, 1, 4 | none |
| all at once | 4, 18, 70 | none |
| all at once on 12 cores | 9, 37, 72 | none |
| two, while the host took half of the time | 2, 18, 60 | none |
| on 0.4 of a core, with stalls of 15 ms | 25, 126, 359 | even of puts with no rival |
| all at once beside builds | not taken | in three runs of seven; no other verdict broke |
| `--delay-ms 8`, on two cores | 18, 38, 129 | yes, and at 1fc90a1 too. `relay` had some that 1fc90a1 had not, in one run each. Not traced. |

**The test was wrong in one respect.** It demanded that no call fail under an overload that depends on the host, and the promise excludes overload. The store is also at fault: a write beside a lost box takes
about seven round trips, so a contended key has few turns in a deadline. That stays [a known issue](../docs/known-issues.md).

**Options**
- Only run fewer at once. A reviewer refused that as a loosening.
- Two at a time, again with `--delay-ms 3`, and one run on one core that is judged for safety. A second reviewer refused that too: it had no long stalls, and most scenarios no stress at all. Beside builds, five of its 20 tests failed.
- **Taken, as that reviewer asked:** all still start at once with the same arguments. Only `chaos`, `bank` and `relay` are excused there, and only their verdicts on refusals.
  They run again with cores of their own, on links that stall, and must keep every verdict.

The stalls are meant to match the second row. We first ran a mean of 20 ms, on a busy machine. Gets then took 5 to 9, 67 and 300 to 440 ms, and one run of four refused five calls. We halved it after seeing that.

The table is of d7466306. The same came back with the primary: one run of CI refused three calls in the calm spell of `bank`, and on 8 cores beside a build six of 19 runs refused calls, while no other verdict broke.
Seven runs with cores of their own, on links that stall, then kept every verdict, and their slowest call in a spell that allows no refusal took 866 ms.

**What the runs found**
- A hot get's cost had grown, because [writers split races](taking-turns.md). `race` is excused nothing.
- Seven calls were refused after 300 ms, when connections were reset beside a lost box. One dropped connection could make a box count as down, so a box must now have failed for those 300 ms itself.
  That cause is a guess. A script in which two boxes drop connections in turn was refused with the change too, and is not in the tests. So the change has no test.
