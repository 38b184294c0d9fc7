# A time to live takes no guard

**The problem.** A time to live ran from when its write took effect. Boxes have no clock, so each such write first committed a [guard](bugs/slow-script-commits-in-the-past.md). A seat hold, which is the store's main write,
cost two puts.

**The choice.** A client cannot tell when its write took effect, only that it was after it sent the command. So a time to live counts from a reading of the pool's time during the call, and the write is then one with a fixed deadline.
A run whose reading has grown old before its swap is [made again](bugs/a-write-that-waits-loses-its-time-to-live.md), as before.

Not built: to add some slack to each deadline, and to correct it by a second write if the first turns out late. Another write of the key may come between the two, and `TTL` would show the slack.

**Why a late swap does no harm.**

| the write | meanwhile | then |
|---|---|---|
| renews a key that it found alive | the old deadline passes, and nobody looks | It takes effect before that deadline, and after all who saw the old state. |
| the same | a reader finds the key expired | The reader deletes the key before it answers, so the swap loses, and the next run finds no key. |
| takes a free seat | another takes it | The swap loses. |
| sets a deadline | that deadline passes | The key arrives expired. It has lived as long as promised, though nobody saw it. |
| sets a deadline, and a later command of the same step finds that key alive | the same | That could be told, so it takes a guard, as it does with a fixed deadline. A hold and the losers in its batch need none. |

A change that is told the time, or names several keys of which one has a deadline, still takes a guard. A transaction across tags still closes its keys for a time to live, for that is where its clock is checked.

**The check of the clock.** A machine that was paused with all its clocks learns of that only from a box. For a time to live, any check that was sent after the call began will do, so it travels with the look.
To find a key alive, it must be sent after that state's commit, or a key that arrived expired during the pause would be served. So a write's travels with the read of the record. A get still takes a round trip for it.
A write must ask before it knows that it will need to. To ask always would add 768 bytes to each frame of a pool without deadlines. So a server asks if one of its last 256 calls needed it.
The first such call after a lull takes a round trip more.

**Counts,** from `scenarios/costs.rs`. A put of a new key takes 4 round trips and 12 atomics, and a get 2 round trips.

| | before: round trips, atomics | after |
|---|---|---|
| a hold that wins | 8, 24 | 4, 12 |
| one that loses | 3, 0 | 2, 0 |
| `expire` | not counted | 5, 12 |

The counts before were of a server's first such calls. One that had just met a deadline already lost a hold in 2.

**Two flags.** A run that counts a time to live takes no guard, but it has still read the clock. So it still waits while a new dispute between clocks may be settled, and it is never answered before its clock has been checked.

**Tests.** `a_write_that_is_held_up_on_its_way_counts_its_time_to_live_from_during_its_call`, `a_hold_that_is_held_up_on_its_way_loses_to_one_that_passes_it`, `a_renewal_that_is_held_up_on_its_way_brings_no_key_back`.
The tests of guards that got theirs by a time to live read the time instead.

**A blind spot in the sale.** About one sale in a thousand then failed with "a seat is held long after its time". A machine woke from a pause of all its clocks, and took a hold in a doubt of a few milliseconds, so the hold counted from the latest clock.
That is allowed, but the judge saw the server's time only when the caller woke, before and after the doubt. With a guard the run that counted had come later. The caller now wakes every 100 µs.
In one failing sale, with the same luck up to that call, the judge then noted a lead of 1.183 s, which is what the hold had lasted too long.
