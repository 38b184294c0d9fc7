# A slow script took effect long after the time that it saw, or never

**How it showed.** With no fault. Two clients won one seat: a slow script saw it free, another took it until a deadline, and the first then found it "free, as before". A bid that had read
the time before an auction's end was accepted after the winner had been named. And a slow script on a key that is written 20 times a second never took effect.

**Cause.** A slow script ran on a snapshot, and wrote if the values were the same again. Readers leave no trace, so no check at the commit can show that nobody has looked in between.
A transaction across tags that read the time had the same fault, for as long as it lasted. So its times to live also began early.

**Fix.** An intent can *close* its key, so that readers wait too. A change that writes and has asked for the time runs once all its keys are closed, and so takes effect at that time.
A slow script that may write always closes its keys first. It touches its decision every 40 ms. Others abort it after 200 ms without that, or after two thirds of their own time.
A get waits only for the intent that it met first. The model has a clock, and fails without either rule.

**Tests.** `a_slow_script_takes_effect_at_the_time_that_it_was_told`, `a_slow_script_is_not_starved_by_the_writers_of_its_key`, `a_transaction_that_reads_the_time_does_not_take_effect_long_after_it`.

**Cost.** Format: a bit in an intent. Calls on the keys of a slow script wait for it, up to its second. It takes four writes where it took one. A transaction across tags that sets a time to
live takes one more round of writes, and gets of its keys wait for it.

**Not kept.** To compare versions at the commit stops the two winners, but not the late bid. To close keys only after a lost race would run a script twice, and one of a second would never fit its deadline.

## What an attempt to break it found

**A key's deadline is a time too.** A transaction found a hold alive, never asked for the time, and committed long after the hold had expired. A get of its other key had meanwhile
found nothing. Now a transaction that writes also closes its keys if any of them has a deadline. It costs such a transaction one more round of writes: 2,000 keys took 0.17 s where they took 0.11.
Test: `a_transaction_does_not_rest_on_a_key_that_has_expired_since`.

**Slow scripts of several gateways aborted each other.** One that had waited for two thirds of its time aborted the one that ran, and then had too little left itself. Of eight gateways' scripts of 0.7 s on one key,
2 took effect in 20 s, where 28 would fit. Now a slow script waits for a rival that shows life until its own deadline, unless each has what the other needs. Then 21 did.
Test: `slow_updates_that_crowd_one_key_do_not_abort_each_other`.

**So is a deadline that the transaction sets itself.** `SET hold 1 PXAT end`, and then `EXISTS hold`, told a script that the end had not come, and closed nothing. Now a transaction across
tags that is told so closes its keys. Test: `a_transaction_does_not_rest_on_a_deadline_that_has_passed_since`.

**A slow script was answered after up to four timeouts.** Its tries on the serving thread now wait for other slow scripts, and each had a timeout of its own. With four gateways' scripts on one
key, one took 3.4 s. Now all count from the first. So a script that has waited long is refused where it used to be late. Test: `a_slow_script_is_answered_within_one_timeout`.

## A write of one tag that was held up

**How it showed.** A quick script read the time and bid, over a link with 100 ms of delay. A get after the auction's end missed the bid, which then took effect: 6 of 20 rounds of `late-bids`.

**Cause.** An update of one tag was one swap. Boxes have no clock, so only another write can make a late swap lose, and a get writes nothing.

**Fix.** Such a write first commits a state with a *guard*, one bit in the bucket's header, and reads the clock only after that. A reader answers from a guarded state only if that was committed after the reader
began. Otherwise it looks twice more, and then writes, which makes the late swap lose. [`guard.rs`](../../crates/client/src/guard.rs) has the rules. A write needs a guard if it is told the time, sets a time to live, or names
several keys of which one has a deadline. One key that is merely alive needs none, for whoever finds it expired writes. Nor does a single command that sets a fixed deadline. A whole batch shares one guard, and on a hot bucket it stays for the next.

The guard's own write changed the witness of absent keys, so `WATCH` and then `SET … EX` would never have gone through. A batch overlooks its own guard, and `WATCH` reads again after another's.

**Tests.** `a_write_of_one_tag_that_is_held_up_on_its_way_does_not_take_effect_late`, `no_kind_of_reader_misses_a_bid_that_was_told_an_earlier_time`, `a_hold_that_is_held_up_on_its_way_gets_its_whole_time_to_live`,
`a_write_does_not_take_its_own_guard_for_a_change`, and three crowds in `crowd.rs`.

**Cost.** Format: a bit in a header. Such a write takes two writes and runs twice, unless its bucket is hot. There it waits for the commit of the batch before. A get of any key in a guarded bucket looks again,
and the first one after a burst writes. A `WATCH` of an absent key also fails if somebody else's guard comes or goes in its bucket.

**Not kept.** To look at the clock once more before the swap only moves the gap. To close the keys by intents, as across tags, shares no steps: 270 scripts a second on one key, against 7,300.

**Scans and exports ignored guards.** One that began after the end missed a key, which a held-up swap then created. Now they treat a guard as a get does, and a scan no longer passes over a guarded bucket that has no key.
So they too may have to write. Tests: `no_kind_of_reader_misses_a_bid_that_was_told_an_earlier_time`, `a_scan_does_not_miss_a_bid_that_is_the_first_key_of_its_bucket`.

## What running against guards found

`calls_that_are_held_up_at_random_take_effect_at_the_times_that_they_were_told` holds up servers and links under every kind of call on one key, and checks each version against the times that calls were told. It finds
the first of these. The others were found by reading, and each then shown by its test. [The model](../../crates/model/src/guard.rs) now has guards, and fails without any of six rules.

**A plain put with a time to live took no guard.** If it was held up, a get could miss it at a time from which its life was then already counted. Now it takes one. A hot key with hundreds of servers is served only by absorbing,
and such a put takes effect just after the commit of its base. So it absorbs only the puts that began before that: those whose ceiling is two states below it. A summary shows such a state by "read the record" beside "blind".
Tests: `a_plain_put_that_is_held_up_on_its_way_gets_its_whole_time_to_live`, `a_put_is_not_absorbed_by_one_that_has_an_earlier_time`, `puts_with_a_time_to_live_are_absorbed_too`.
Cost: two writes for each such put, unless its bucket is hot. Format: an older build takes the summary of such a state for damage.

**A call could see a write at a time before its commit.** It found a state on the primary alone, read the clock, and only then saw to the commit. A get that heard only the followers missed the write in between.
So a read was told an early time, or found a key alive that came only after its deadline. Now the commit comes first, for any call that asks for the time or meets a deadline.
Tests: `a_read_is_told_no_time_before_the_commit_of_what_it_sees`, `a_read_finds_no_key_alive_that_is_committed_only_after_its_deadline`. Cost: on a hot key with a deadline, a batch waits for the copies of the one before.

**So could a call of the same batch.** One set a fixed deadline, the next found the key alive, and their swap was late. Such a batch now takes a guard, unless the first only created the key and the second only read it.
Test: `a_call_does_not_rest_on_a_deadline_of_its_own_batch_that_has_passed_since`.

**A scan only hid an expired key,** and a `PERSIST` that was held up then brought it back. Now it deletes the key, as a get does. Test: `a_key_that_a_scan_saw_gone_stays_gone`. Cost: a write for each such key.

## Refusals that guards caused

**Steady gets starved a server on a slow link.** Any get lifted a guard after two more looks, which also failed the writer's `WATCH`. Now a guard says how long its writer needs, eight of its round trips rounded up to a power of two, and readers
wait for that or for the next state. They keep two thirds of their time. Tests: `a_slow_server_sets_a_hold_on_a_seat_that_is_polled`, `a_slow_server_takes_a_watched_seat_that_is_polled`.
Cost: the first readers after a dead writer wait that long. Format: five bits in a header, in which zero means no wait.

**A crowd of updates that read the time was refused sooner than others.** That was the check of the clock, a round trip between the record and the swap. It now travels with the read of the record.
Test: `no_update_that_reads_the_time_fails_at_that_rate_either`.

**A guard that was left for the next writer could outlast a box.** If another box was full and had missed the bucket's values, the first reader had no room to lift it. Now a writer whose guard some replica has missed lifts it itself,
unless another write comes within 16 round trips. To leave no guard would halve the turns on a hot key whenever a box is out. Test: `guarded_keys_that_a_full_box_has_missed_are_read_after_the_loss_of_another`.

**With no meta and no mender, only gets found the room to lift a guard.** Two puts with a time to live that meet leave one behind. Once the free space was used, a scan, an export or an update that only read
such a key was told that the pool is full. Now a server sweeps for those too. Tests: [`listings.rs`](../../crates/sim/src/scenarios/listings.rs), which also scans by a wrong clock.

**A full pool told some puts with a time to live that boxes did not answer.** A guard fits into a small hole. That ends the drought, and a put whose time ran out before the next search had no verdict on room.
Now it keeps the one that it had. Test: `a_full_pool_refuses_puts_with_a_time_to_live_as_full_and_lists_its_keys`.

**Scans and exports did not look at commit notes.** After the loss of a follower they copied each bucket that a full box had missed, guarded or not, and were refused. Now they believe a note, as a get does.
Test: `a_scan_lists_what_a_full_box_has_missed_after_the_loss_of_a_follower`.

## Open

Readers are still refused if the writer dies while its guard stands, or the box is lost just then. Test, expected to fail: `a_key_that_a_dead_writer_has_guarded_is_read_beside_a_full_box_and_a_lost_one`.

**Built, and not kept, for a primary that is in reach.** The reader swapped the same state onto the primary again, which takes only a header, and the late swap lost. A write that depends on the time then had to stay in the view of its guard.
No script found a wrong answer. But the guard stayed, so every read waited for it and wrote, and readers raced each other. That was so even where the last reserve had room to lift the guard once and for all:
in `a_crowd_reads_a_key_that_a_dead_writer_has_guarded_beside_a_full_box_that_has_missed_little`, eight servers got 561 answers in place of 3,550. A loop that waits for a bucket at rest never ended.
The model of guards did not confirm it either. It failed on a reader that had heard only followers, which the code did not let swap, and it does not keep the heads of deposed primaries.
To try a lift first is no way out, for one that fails leaves a state that only the primary shows. Not built: to choose by the size of the copy.

**Built, and not kept, for a primary that is lost.** The reader changed the view with headers alone: a promise on the full box, and a new state on the sound one. That gave a wrong answer in
`a_get_does_not_miss_a_bid_that_lies_on_a_primary_out_of_reach`. The late swap lay on the primary. That came back while the sound box was out, and the bid took effect after a get had missed it.

**No rule for readers can cure that case.** The two boxes in reach look the same whether or not the late swap lies on the primary. Suppose that it does, that it overwrites the key, and that a get answers with the old value.
The primary has dropped that value, and the full box has no room for it, so it is on one box. Let the primary come back, and the sound box lose its disk. To serve the late write is then a wrong answer, and to refuse it loses an acknowledged one.

So a cure must change what writers leave: a primary that keeps what it replaces until that write is committed, and states without values on the full box. The second half [was built](room-that-stays-open.md), and loses a copy
without the first. Both together have not been built.

A state that only the primary shows, with no commit note, is refused too. The lost follower may have it, and a get may have answered from it. So a reader must do the same. But that follower may also lack it, and a value that was read would then be on one box.
Test, expected to fail: `a_bucket_is_read_beside_a_full_box_though_only_its_primary_shows_a_write`.
