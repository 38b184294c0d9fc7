# Overlapping transactions aborted each other until they failed

**How it showed.** With no fault. 24 `MSET`s of 500 keys took a fifth of the deadline one after another. Sent together, a third of them failed.

**Cause.** A transaction left the head of its server's line after a fixed time, in case it was waiting for boxes that those behind it do not need. Large ones always took that long.
So soon all ran at once, each had some intents, and they aborted each other.

**Fix.** It keeps its place for as long as its calls end, or it waits for a rival. It steps aside only when it has waited for a box all that time.

**Test.** `large_transactions_of_one_server_keep_their_line`.

**Cost.** Whoever is behind a large transaction waits for all of it.

## Rivals on different servers wasted the processors

**How it showed.** On a busy machine, 4 of 120 such `MSET`s were still refused. With a deadline of three times what all take in a row, and not five, 23 to 60 were, in three runs.

**Cause.** The heads of all servers' lines wrote 256 intents at once, and each got some. Every blocked call then polled a decision. One that had been aborted did not notice, and went on to its commit.
One that only waited behind several others was taken for dead. Together they made 2.5 times as many calls as in a row, and in the simulator four times. There work costs no time, so none failed.

**Fix.** 
- Intents go in the order of their tags, in waves of 4, 16, 64 and so on. So rivals meet while they have few.
- After a wave in which it has waited, a coordinator looks whether it has been aborted.
- One with more than a wave touches its decision, as a slow one does, unless it only waits for a box.
- A second run stages only what differs, and an attempt that fails tidies up only the tags that it has written to.

On real processes they now make 1.5 times as many calls, and none was refused in three runs with that shorter deadline.
[Receipts](salvage-loses-more-than-it-must.md#a-decision-that-is-gone) have meanwhile made each a third dearer, so the row is longer too. With a fixed deadline of 4.5 s on one busy machine, 17 of 360 were refused
where it was 49. Those were runs in which the row alone took half of the deadline.

**Test.** `large_transactions_of_six_servers_waste_few_calls`. It counts calls, which is the cause.

**Still open.** `large_transactions_that_fit_the_timeout_in_a_row_are_served_together` is expected to fail. There six servers share one core, and together they take 1.5 to 2 times as long as in a row.
All of that is work which waits and aborts undo. Only a line across servers would save it, and that has not been built.

**Cost.** A transaction on 500 tags writes its intents in five rounds, where it took two. In the simulator one on 100 takes half as long again. A write waits for a large one that is alive for up to two thirds of its timeout, where it was a quarter.

So a write with a short timeout had too little left for itself. It waited two thirds of its time for one rival, two thirds of the rest for the next, and so on. Beside such transactions and slow updates, 8 of 2,000 puts with a timeout of 100 ms were refused.
A call that is no transaction now gives a rival more than a quarter of its time only while it keeps 64 round trips. It aborts living transactions that much sooner. Test: `a_put_with_a_short_timeout_soon_aborts_a_slow_update_that_is_alive`.
That is no cure: 1 of 2,400 was still refused, for a put has no claim on the gap that it has made. `a_put_with_a_short_timeout_is_served_beside_large_transactions_and_slow_updates` is expected to fail, with 40 ms.

That test has become `most_puts_with_a_short_timeout…`, which lets 30 of 200 be refused. The mean was 20, give or take 5, before and after the rule of the last section, so one luck in ten tripped it.
A call that has fewer than those 64 round trips now waits half as long for a rival. Of 200 puts, on six pools:

| rule for such a call | refused |
|---|---|
| as it was | 20 |
| **it waits half as long** | 13 |
| it does not wait for its second rival | 17 |
| it does not wait for a slow update | 18 |
| it does not wait for a rival that asks for more patience than the call has left | 6 |

The last is best here. But where all timeouts are that short, every plain write would abort every transaction that it meets. That was not measured, so it was not taken.

**Attacked** by `large_transactions_are_whole_while_their_servers_stall_and_die`. None was torn on 40 seeds.

**Built, and not kept,** for they saved nothing on real processes: one poll for all of a coordinator's blocked calls, a first read that passes intents, and counting a transaction's age from the end of its line.

## A snapshot was starved by slow scripts

**How it showed.** Twelve keys each had one slow update after another. Of the snapshots of all twelve, a fifth were refused beside updates of 300 ms, and seven of eight beside those of 700 ms.

**Cause.** A key is open only for a moment between two slow updates. A look needs such a gap on each key, and was never cut short. Nor did the anchor's intent hurry anybody.
And the rivals on two keys of one bucket were aborted one after another, so the first was back before the second had gone.

**Fix.** After a quarter of its time a transaction stops waiting for gaps, reads beside the intents, and takes its own. At its anchor it waits for one rival, and aborts a younger one that slips in after that.
All rivals in a bucket are waited out at once.
Two slow rivals in one bucket could still take turns: while the call gave one its short time, the other came back. So from its second wait in a bucket on, a call aborts a younger slow rival at once.
That costs the rival what it would nearly always have lost a moment later.

**Test.** `a_snapshot_is_not_starved_by_slow_updates`, `a_snapshot_and_updates_that_take_a_third_of_the_timeout_are_all_served`.

**Cost.** Slow updates that began after the snapshot are aborted, and run again. One that takes over half of the timeout may have no time left for that.
Beside two servers' snapshots, a third of the updates of 1.2 s on one key were refused, and a tenth before. Of those of 1 s, the longest that a script may compute, none was, and one in twenty before.
That is open, and `a_snapshot_and_updates_that_take_over_half_of_the_timeout_are_all_served` is expected to fail. A snapshot must hold all its keys at once. It cannot wait for a second update of 1.2 s, and an update cannot be run twice.
A cure would keep the values that slow updates replace, for snapshots that began before them. That has not been built.

**Not kept.** To abort the first rival at the anchor too. Updates of 700 ms were then refused.

## A snapshot was starved by transfers

**How it showed.** On an overloaded machine, updates that only read four accounts were refused at their deadline, while 24 clients of three servers made transfers among those.
The simulator shows it with no fault at a round trip of 2 ms: 3 of 1,378 snapshots failed, and no transfer.

**Cause.** A snapshot read again up to eight times before it took intents, and each read waited for a gap on each key.

**Fix.** It also takes intents once it has looked for a sixteenth of its time. The slowest snapshots now take as long as the slowest transfers, 1.3 s where they took 1.7. Test: `a_snapshot_is_not_starved_by_transfers`.

**Cost.** Snapshots hold up writers sooner. The keys took 4% fewer calls. At a round trip of 3 ms that load is more than they can take, and 1.5% of the calls are refused, where it was 1.3%, nearly all snapshots.

**Not kept.** To take intents at once, or after one look, served fewer calls.

## A long line of transfers

**How it showed.** The load of the last section has a refusal on 9 of 48 seeds. It had as many just before answers waited for the second follower. Any change may move one onto the two seeds of that test.
So that test now lets a transfer be refused, and no snapshot, and the new one lets no call be. On 5 of the 48 seeds a snapshot is among the refused calls.

**Cause.** The four keys take about 35 calls a second, so the mean call of 24 clients takes 0.7 s, and the slowest in a hundred 1.5 s or more. Nine refused calls were looked at, seven of them transfers.
Each had stood in its server's line for 1.2 to 1.5 s of its 2 s, and then did not get past its rivals in the rest.

**Not kept.** Each of these was built, and run on 32 seeds, of which 6 have a refusal as it is.

| Rule | Seeds with a refusal |
|---|---|
| A call that has waited for an eighth of its time hurries younger rivals at its anchor | 6 |
| A blocked coordinator's pauses do not grow | 5 |
| A line takes a break after three transactions, not six | 6 |
| A starved snapshot keeps its first look through the line | 19 |
| A starved snapshot looks for no more gaps | 21 |
| No call looks for gaps once it has waited for an eighth of its time | 31 |

**Fix.** The lines were unfair: the server that had just won began its next transaction first, and another's line stood still. An intent shows when its transaction was called.
So a line notes how long a pending rival on its key has waited. For its next eight turns, a head that has waited less first takes a break of 32 round trips.

| rule | seeds | calls in 20 s | refused | slowest 1% | mean of the longest |
|---|---|---|---|---|---|
| none | 40 | 726 | 18, on 6 seeds; 8 were snapshots | 1.56 s | 1.80 s |
| **give way for eight turns** | 40 | 769 | 0 | 1.35 s | 1.51 s |
| give way for three turns | 40 | 754 | 0 | 1.40 s | 1.55 s |
| give way for 40 round trips, and remember a wait for 16 times its length | 24 | 780 | 0 | 1.28 s | 1.41 s |
| no break for a head that has waited 0.7 s | 24 | 729 | 7 | 1.52 s | 1.77 s |
| a break of up to 12 round trips for each head, the shorter the longer it has waited | 24 | 734 | 3 | 1.49 s | 1.68 s |

**Not kept.** The long memory was best here, and more than halved the rate of an overloaded key on one server, whose own stragglers count as rivals. A dead or slow rival would have done the same for half a minute.
Now it costs at most eight breaks. With the long memory, two servers lost 2% of their calls at a break of 25 round trips, and 11% at 40. Real processes were not measured.

**Test.** `a_snapshot_is_not_starved_by_transfers` runs 40 seeds where it ran two. It passed 80 with no refused snapshot, and with a third luck the eleventh had one. So the starvation is about ten times rarer, and not gone, and two seeds of the 40 may have one.
Its other limit is the same, and it has the limit of 1% that `few_calls_are_refused_in_a_long_line…` had on eight.
That test and the expected failure are gone. More servers, or longer lines, still have refusals. One line for all servers, in the order of age, has not been built.

**Since then** claims by age have [replaced this rule](../folding.md#turns-among-servers), and the test allows no refusal.
