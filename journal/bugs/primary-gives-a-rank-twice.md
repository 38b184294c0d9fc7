# A box that forgets amid a race could lose one of the racing writes

**Open in part.** See [what is left](#what-is-left).

**How it showed.** In the simulator's seeds in which one box mishandles its sectors, in two ways.
- The primary's slot went back while two writes of its bucket were under way, and it gave one rank to both. The later writer found that rank, or a higher one, on the followers, took it for its own, and acknowledged.
- A box lost the taking of a segment, and gave the same space to two servers. The loser of a race wrote its record over the winner's, with the same head and summary, and then built on it.

**Cause.** One CAS on one box settles a race, and everybody else knows a state by its rank alone. Two states of one rank are **twins**.

**The first fix** looked for proof of a twin: each copy was signed in a table that later copies overwrite. It left four ways to lose a write, which now have a test each in the simulator's `twins.rs`. All four failed.

| way | test |
|---|---|
| 1. The twin's signature is gone, and the followers have moved on. | `a_primary_that_goes_back_loses_no_write_of_a_server_that_sleeps_for_long` |
| 2. Each twin reaches one follower. | `copies_of_twins_that_cross…`, `a_twin_that_comes_late…` |
| 3. A twin's descendant is copied over the other twin. | `no_descendant_of_a_twin…` |
| 4. A call that has waited for another's commit reads the primary's twin. | `a_get_that_has_waited_for_a_commit…` |

A sibling failed too: a new primary forgot that it had ended the old view, and took a late copy, whose author acknowledged (`a_follower_that_forgets_the_end_of_a_view…`).

**Fix.** Nothing rests on the primary's CAS alone any more. See [`twin.rs`](../../crates/replica/src/agreement/twin.rs).
- **Copies go in order.** The second follower gets only what the first has taken, unless that one is out. That closes 2. If the two differ all the same, the second is believed.
- **Within a view, a state is made only from one that a follower holds.** A twin that has lost then has no descendants, so no header needs ancestors. That closes 3.
- **Answers come from what a follower holds.** Whoever has waited for a commit goes on from the follower's state, however far that has got. That closes 4.
- **An author needs proof of its own state:** its CAS on the follower, the record there, or a **voucher**. Whoever replaces a state on a follower first writes vouchers for it in that box's [roll](../../crates/layout/src/roll.rs).
  Without proof the write ends unknown. That closes 1. Nor does an author acknowledge if a prompt follower has a state of a later view: it asks the view history.
- **Both followers promise a new view** if both can. The model found that: with one promise, a new primary that went back let a view begin from a state before the committed one.
- The first state of a view is never put over an earlier state of that view.
- Copies are still signed, which shows most twins in the two cases that are left.
- Whoever meets a twin quarantines the primary and ends the view. A swap that loses to its own head quarantines that replica, and is in doubt: a reader may have copied its record.

**Tests.** `twins.rs`, `a_loser_that_has_overwritten_the_winners_record…`, and the seeds from 1,000,000,000,000 on, which bring old slots back also while calls run, some within a few round trips of a swap.

[The model](../../crates/model/src/twins.rs) lets any one replica's slot go back to anything that it has held. It has one map, no folded states, no quarantine, and one view change at a time between two swaps.
It finds a lost write or a stale read without any one of the six rules, and passes with them:

| states made | highest view | times that the slot goes back | worlds |
|---|---|---|---|
| 3 | 2 | 2 | 1,236,425 |
| 4 | 1 | 1 | 198,413 |
| 3 | 3 | 1 | 2,556,445 |

**Cost.** A write takes four round trips and not three, and an overwrite nine frames and not eight. It reads both followers' headers. One server then wrote a hot bucket at every second round trip, in larger batches:
the median wait of 50 callers is 4.2 round trips, and was under 3.5. A writer that meets another's write waits for its first copy. A slow first follower holds up the second until it is suspect.
Servers that take turns at one key get a tenth fewer updates through. The crowd of `no_increment_fails_on_a_slow_and_uneven_network` came nearer its limit: it had refusals on 4 of 36 seeds, and on 2 of 48 before. That was [fixed](hot-keys-fail-with-no-fault.md#late-frames-deposed-primaries), and [came back](#an-answer-rested-on-the-first-follower-alone).
Gets read a bucket's records on one follower, and no longer on both in turn.

A writer that was overtaken ends unknown if all its vouchers have been overwritten before it looks. There are three on each follower, among 229,376 places. If each box has taken 1,000 copies meanwhile, that is 1 in 10^11 such writers;
after 10,000 copies 1 in 100,000, and after 100,000 one in four. The figures are computed for a roll that is a seventh larger, and for a state that both followers have held. So it takes a server or a link that stalls.

**What failed.** Making both promises again at each view change, one after the other, left that crowd with refusals on 3 seeds of 6. So a second promise is made only where it is missing, and both at once.
Withholding the answer for a mere promise on the second follower made it 7 of 24.

## A put no longer mended a follower

**How it showed.** One box lost the write of a record. Later puts were acknowledged, but stayed on two boxes until the mender came. A second box that lost a write meanwhile left the key `CORRUPT`.

**Cause.** To leave vouchers, a copy now reads the record that it replaces, and gave up if that was damaged. It used to go by the summary, and write over it.

**Fix.** It does so again, and reports the damage. As before, that takes a step which has all of the bucket's values; otherwise the repair is the mender's.
That record gets no voucher, so its author may end unknown, if it has stalled. Test: `a_put_replaces_a_record_that_a_follower_has_lost`.

## Two deletes both found the key

**How it showed.** `of_two_deletes_only_one_finds_the_key_however_long_the_other_sleeps`. A folded head has no room for an author, so two empty twins are the same bytes on every box, and a voucher fits both.
Their authors looked for each other's signature, and one that stalled for 26,000 writes missed about one in three.

**Fix.** The author of an empty state needs a title, for which a word must have stayed *unchanged*. So a word that is overwritten can cost an answer, but makes none wrong.
It reads four words of the roll before it proposes, and again just ahead of its copy, and CASes them behind that. Also, a folded state no longer takes another's empty record for its own.
More tests: `of_two_deletes_that_a_get_has_finished…`, `a_delete_that_stalls_keeps_its_title`. The model has no folded states, so it does not cover this.

**Cost.** A write that empties its bucket takes one more round trip, and a dozen more verbs on each follower. It needs no room. If it stalls and somebody else copies its state, it ends unknown once all four words are overwritten:
by computation 1 in 20 million after 1,000 copies, and 1 in 2,500 after 10,000.

**A bug that it brought.** A delete whose swap was unanswered went for the title too, though it had lost its race. It could get it, and the winner, if it had stalled, ended unknown with no box at fault.
Now only an author that knows that it has won does so. Test: `a_delete_that_has_lost_its_race_costs_the_winner_no_title`.

**Not taken.** A delete could write a record with its author, to be folded later. But it would then need room, and something else on a full pool. The words beside the head cannot hold the author: the loser of a race may get them.

## The loss of the first follower cost an answer

**How it showed.** `a_writer_that_is_overtaken_needs_no_proof_from_a_box_that_is_lost`. The second follower skips a state whose author stalls between its two copies, so its only vouchers were on the first.
In the simulator, with six servers on one key that wait up to 5 ms for a core, an unknown followed 10 of 1,200 failures of a box for that reason.

**Fix.** Whoever builds on a state also leaves its vouchers on a follower that was not heard with it. For that, a put that would need no record reads one while a follower lags.

At first the vouchers were queued ahead of the swap. That changed the order of the frames, and so the dice of every crowd, and two tests that are near their limits changed their verdicts. Behind the swap they join a frame that leaves anyway.
The crowd of `no_update_that_reads_the_time_fails_at_that_rate_either` has no refusal on 64 seeds, with them or without.

## A writer in doubt believed the first follower

**How it showed.** A script for something else lost an acknowledged increment. Its writer stalls after its first copy. The primary forgets, and a rival that misses the first follower writes twice.

**Cause.** The writer woke, found the second follower past its rank with no voucher, and was in doubt. `is_in_line` then took its record on the first follower for proof. Only the rival's signature showed the twin,
and that is gone once the roll wraps, or one time in eight when the other twin is signed for. The model already gives the first follower no say here (`SecondsVoucher`), and so did the code that leaves vouchers.

**Fix.** There, only the second follower's record is proof. **Test:** `a_twin_on_the_first_follower_is_no_proof_for_its_author`.

**Cost.** An overtaken writer ends unknown if its state is still on a first follower that lags, the second has gone past it, and its vouchers are gone.

## An answer rested on the first follower alone

**How it showed.** X is on the primary and the first follower, and a call answers from it. The primary goes back. A server that misses the first follower then commits a twin on the second. It is the only one that misses a box.

| way | test, which failed |
|---|---|
| A get answers from X, or a condition fails for it. | `no_get_answers_from_a_twin…`, `no_condition_fails_for_a_twin…` |
| X absorbs a put, before its twin is made or after (seed 1000000013672 at 273a863). | `no_put_is_absorbed_by_what_only_the_first_follower_has`, `no_put_is_absorbed_by_a_twin_on_the_first_follower` |
| X gets a voucher when it is replaced, and its author acknowledges. | `a_twin_on_the_first_follower_gets_no_voucher` |
| A write builds on X, and is copied over the twin. | `no_write_builds_on_a_twin…` |
| X is acknowledged though the second follower has promised a later view, and it is the first that forgets. | `no_write_is_acknowledged_that…` |

**Fix.** The model's search that `misses` lets all steps miss one sound replica. With one view change it passes with five more rules, and fails without any one of them. The code has all five.
- **Answers wait for the second follower.** A get, a scan, a batch that changes nothing, an absorbed put and a writer in doubt give it a round trip, and then copy the state there themselves.
  They do without it if it is out or full, or if a commit note says that somebody else has.
- **So does the next write** of that view.
- **If the second follower has promised a later view,** the author is in doubt, and whoever needs an answer sees that view change through.
- **The first follower gets no voucher** for a state if the second is known to have its twin, or is past it.
- **The first state of a view is not copied or built on** by a step that has heard of a commit which it leaves out. Only the model shows the need for this.

**Cost.** A read that falls between the two copies of a write takes one or two more round trips. One of a bucket whose second follower lags takes two more, until the scrub has been there. One that meets a view change may have to write.

| in the simulator, with no fault | before | after |
|---|---|---|
| One server writes a hot bucket at every | second round trip | third |
| The median wait of its 50 callers, in round trips (`a_busy_server_swaps…`, whose limit went from 4.5 to 6) | 4.2 | 5.5 |
| The 99th percentile of puts that may be absorbed (`puts_do_not_sleep…`, on one seed, whose limit went from 18 to 21) | 17 | 19, and 22.5 on one seed of four |
| Seeds with refusals in `no_increment_fails_on_a_slow_and_uneven_network` | none of 36 | 3 of 8, with up to 1,256 of 20,617; on a later build 1,460 of 18,953 |
| Unknown writes of about 13,000 in `few_writes_end_unknown…` | 28 to 60 | 87; on a later build 64 |

The last two are known issues now. Their tests are expected to fail, but not with a tenth of the calls refused, or 130 writes unknown. Nearly all of those refusals come from the wait of the next write: without it there is one in 8 seeds. A lost write is worse.

**What failed.**

| what was built | what it broke |
|---|---|
| The next write goes ahead, and only its first copy waits for the second follower to have the base. The scripts pass, and a hot bucket keeps its pace. | The model loses a write: a step that misses the first follower copies the successor over the twin, and cannot know its base. |
| A step that misses the first follower changes the view, so that it misses the second. | It does not cover a first follower that is full, or a second that is moving. The uneven crowd had refusals on 4 of 16 seeds. |
| An author gives its committed state to a second follower that has promised a later view, which keeps its promise. | The audit lets no server override a promise, and stopped the scripts. |

## The scrub put one start of a view over another

**How it showed.** In the model, if all steps miss the same replica and the view changes twice. C begins a view from a state that only A has, and gives that to A, its first follower. C goes back.
A step that misses A begins the view again from the state before, and commits that on B. The scrub finds B behind A, and raises it. `the_scrub_does_not_put_one_start_of_a_view_over_another` lost an increment in that way.

**Cause.** A copy looked for a second start, and the scrub did not.

**Fix.** The scrub gives the second follower only what a copy would. It saw an open promise through already. Nor does it drop the history that shows a second start, to fold an empty state (`the_scrub_does_not_fold_away…`).
The model fails without the rule. With it, and with 3 states and one lapse, it passes 864,414 worlds up to view 2, and 8,601,047 up to view 3. With two lapses it passes 3,162,534 up to view 2. A search with 4 states was stopped unfinished.
With one view change the model leaves the scrub free, as before. With this rule there, it would not need the rule that a first state undoes no commit.
It has one map, so it says nothing of a replica that is raised as it catches up, or is compared after a belief. [Scripts](#other-raises-did-the-same) cover those raises, but for the last.

**Cost.** None in round trips. But the bucket then stayed `CORRUPT`, as it did if a get came before the scrub (`a_bucket_serves_though_each_follower…`). That has [a fix of its own](a-view-begun-twice-stays-corrupt.md).

### Other raises did the same

**How it showed.** The same story lost its increment in four more ways.

| way | test, which failed |
|---|---|
| B restarts, and is raised as it catches up. | `no_replica_that_catches_up_hides_a_second_start…` |
| C comes back with an old disk, and B is raised before that is formatted. | `the_vetting_of_an_old_disk_hides_no_second_start…` |
| B is drained, and its heir gets A's state. | `no_move_hides_a_second_start…` |
| C is quarantined and B is out, so the scrub sees no second start, and folds its history away. | `the_scrub_keeps_what_shows_a_second_start…` |

**Fix.** No raise gives the second follower, or its heir, the first state of a view in which that follower holds another. If it is catching up, it passes that bucket with what it has.
The scrub keeps the history of a view's first state while it does not hear the second follower. The comparison after a belief uses the same raise, and has no script.

**Cost.** Beside such a bucket a move of B, the formatting of an old disk and the comparison after a belief wait for good, as the first two do beside damage that cannot be repaired.
A bucket that was emptied by the write that began its view keeps a small record while its second follower is out.

## Nobody waited for the second follower in a later generation

**How it showed.** `no_get_answers_from_what_the_second_follower_lacks_of_an_older_generation`. A writer died between its two copies, and a box restarted. A get answered from that state.
The primary went back, and a server that missed the first follower read the state before.

**Cause.** A fence refuses copies of an older generation, so the wait for the second follower is off for those.

**Fix.** A call that would answer from such a state makes it again in its own generation, and runs again, if the second follower is active, in reach, and lacks it.
It does without if a commit note says that somebody else has, or if that write cannot be made. To raise the follower was not chosen: the first view of a generation needs no promise, so a write that had heard it before could still leave the state out.

**Cost.** While an active second follower lags in such a bucket, a server's first answer from it takes one more round trip. Without a note, or without the primary, it takes a write, once for the bucket.

**A writer in doubt** took such a state for committed too, and its write was lost (`no_writer_in_doubt_answers_from_what_the_second_follower_lacks…`). It now makes the state again before it judges its fate.
That alone left it unknown, for the first state of a generation did not name a base that was committed. One that is made for this reason does.

**An absorbed put** had been covered, for it waits as a get does (`no_put_is_absorbed_by_what_the_second_follower_lacks…`). But not if the primary alone had a state of the new generation
(`no_put_is_absorbed_by_an_older_generation…`). Now a first follower's state of an older generation absorbs nothing if the second was heard, and the put is written.

The model has one generation, so it covers none of this.

## A follower without room at hand was passed over

A node that finished another's write did without a follower on which it had taken no segment yet, though that box was prompt and not full. If the primary then forgot the state, a server that missed its other holder read the state before.
An author sets its room aside first, so this took a late or dead one.

**Fix.** `commit` waits for the search for room on any follower, as it did only after a lost lease, and leaves no commit note meanwhile.
Tests: `a_get_that_finishes_a_write_passes_over_no_first_follower…` and `…_no_second_follower…`. Both had a stale read.

**Cost.** With no fault at all, a get or a racing write that finishes another's write may wait for that search, and hears the slots once more. The crowds on hot keys stay within their limits.

**That fix made gets fail on a slow link,** as a review suspected. Beside a dead author and a follower that was really full, a get with round trips of 50 ms was refused at its deadline, and with 30 ms it took 1.8 s.
A node forgot after 100 ms that it had searched a box in vain, and the next step took longer than that to reach its copy. So each step waited for another search.
It now remembers for 32 round trips, if that is longer. Test: `a_get_on_a_slow_link_finishes_a_write_beside_a_full_follower`, which failed before.

Such a get takes two steps and a search, about 27 round trips, where it took 20 before either fix. With round trips of over 3 ms, a box that has room again may count as full for those 32, or until the search that each failed copy starts has ended.
To go by the last search however old it is was not built: it would pass over a follower that was full long ago.
The simulator has no limit on bandwidth, so a step that is slow only for its large values is not tested.

## What is left

**A racing server that also does without a sound box** is [fixed](twins-on-two-followers.md) if only the slot goes back. If the note goes back too, no design that serves from two boxes of three avoids it. Let X reach only the primary and one follower, and Y only the primary and the other.
X must be served, and is. The primary then goes back. All that Y can reach is now as if X had never called, so Y must be served from the state before X's write.
Y needs no race for that, and a lease that had just been revoked was enough to miss a box (seed 1000000020675 at 273a863). A call now [waits](a-revoked-lease-hides-a-write.md) for a new one, so that must be late too.

**A writer whose vouchers are gone ends unknown,** though no box has failed (`a_writer_that_is_overtaken_gets_its_answer…`; the figures are under *Cost*). To acknowledge without proof is way 1 above, which loses a write.
An eighth of the roll is now kept for states that somebody else has had to commit, and that one vouches for them there too. Writes whose authors are on time never touch it (`a_writer_that_is_overtaken_outlasts_all_writers_that_are_not`).
That narrows it, and does not close it: thousands of late writes overwrite that part as well. Nor does it serve an author that stalls between its own two copies, or one that empties its bucket.
- **Left to try:** a place for each write in flight, in a table by lease. The author would name it and mark it before it proposes, and whoever replaces the state would CAS that mark. It needs a larger scratch space, and a limit on the writes in flight.

Two smaller things. A segment whose word goes back to a lease that has given it up is free again only when that lease ends. And the word after a folded head equals that head, so a CAS of it that
lands exactly 8 bytes early would pass for the swap. The simulator misdirects writes by whole slots.

## A trial with claims, which failed

It was tried in the model of `evidence.rs` only. A step that does without a replica first claims that for its view, in the notes of the other two, and a view may not do without two different replicas.
With a slot that goes back at any time, the model still finds a stale read with two writes in one view: one twin's author does without no replica, so it makes no claim. Whether the code's signatures would catch that case was not checked.
The rule would also cost a view change whenever the late follower changes. Left to try: notes that name their author.
