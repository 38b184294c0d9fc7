# Ceilings for the racing writes that still fail

**The problem.** An expected failure passes however bad its bug gets. The documents said that 1 in 100 writes end unknown on a very uneven network. On two seeds it was 2.3 at `a151d91d`, and 3.0 at `3dc6bc5f`.

Each of these now has a second test, which must pass. The ceilings leave room for other dice.

| calls | measured | ceiling |
|---|---|---|
| updates of 3 servers, round trips of 60 ms | 8.3% refused, 0.3% unknown | 13%, 0.8% |
| updates of 8 servers, 31 ms | 9.0% refused, none unknown | 13%, 0.2% |
| increments on a machine that is short of cores | 19% refused, 0.1% unknown | 26%, 0.6% |
| overload, one frame in ten up to 100 ms late | 53% refused, 0.01% unknown | 60%, 0.05% |
| the same with 200 ms | 77% refused, 2.9% unknown | 82%, 4% |
| 12 large transactions that come together | 4 to 7 refused | 9 |
| 200 puts with 40 ms beside large transactions | 8 to 20 refused | 30 |
| updates of 1.2 s beside snapshots, for 15 s | 13 or 14 refused | 24, and no snapshot |
| about 130 plain updates between slow ones | 5 to 10 refused | 18 |
| a long line of transfers | 1 of 5,991 refused | 1% on each seed |
| the largest delete on a slow link | done with 6 s | 6 s |

Two more crowds have their ceilings in the expected failure itself, with another message. The late home and the overtaken writer are single scripted calls,
and their neighbours bound them: `a_write_whose_home_is_late_is_refused_unless…` and `a_writer_that_is_overtaken_outlasts_all_writers…`.
