# Writes fail if a box that they need syncs slowly (open)

**Who found it.** An independent test of slow boxes.

**How it showed.** Ten small writes had 15 s each, and no other load. With one box dead and another taking 150 ms over each sync, all ten failed, six of them unknown. With all three at 250 ms, eight or ten failed.
With syncs of 40 ms none did, nor with round trips of 250 ms. One slow box beside two quick ones costs no call. No answer was wrong.

**Cause.** Every patience counts in round trips, and most frames wait for no sync, so the round trip stays short. Three limits then work against a write that needs a dozen syncs in a row:
- Its step ends after 500 ms, and so does the step that would end its doubt.
- If the step does go on, it holds up a grace, and meta revokes its lease after a second.
- A box that is syncing looks late beside those that are not. Where all are slow, each is deposed in its turn.

**Two attempts failed.** Each ran once on real processes, on a busy machine. The table counts the writes of ten that failed.

| attempt | one dead, one at 120 ms | all at 120 ms | one dead, one at 250 ms | all at 250 ms |
|---|---|---|---|---|
| A step goes on while its box answers, until 750 ms after a new epoch. | 1 | 4 | 10 | 7 |
| A step has 16 syncs of its second quickest box, and asks graces to wait (`59d15a8b`). | 0 | 1 | 9 | 6 |

The simulator shows why the second is not enough. The request for time queues behind the very syncs that it is about, and so comes too late. And neither attempt touches the third limit.
The writes that were done took 1.4 to 15 s, so few would have met the default timeout. That did not pay for a change of the protocol.

Since then [grace waits longer on a slow box](meta-revokes-healthy-leases-behind-a-queue.md), and a box is [judged by its own pace](../scale-window.md#when-a-box-is-suspect). Beside a dead box, 5 of 40 simulated pools still fail. With three slow boxes the test fails as before.

**Next.** Set the request in every acknowledgement while disks are slow, and judge a box that is syncing against the others' syncs. A dead server would then hold up collection for longer, and a dead disk be noticed later.

**Tests,** expected to fail: `writes_are_done_beside_a_dead_box_and_one_that_syncs_slowly` and `writes_are_done_when_all_boxes_sync_slowly`.
