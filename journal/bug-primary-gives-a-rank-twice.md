# A box that forgets amid a race could lose one of the racing writes

**Open in part.** See [what is left](#what-is-left).

**How it showed.** In the simulator's seeds in which one box mishandles its sectors, in two ways.
- The primary's slot went back while two writes of its bucket were under way, and it gave one rank to both. The later writer found that rank, or a higher one, on the followers, took it for its own, and acknowledged.
- A box lost the taking of a segment, and gave the same space to two servers. The loser of a race wrote its record over the winner's, with the same head and summary, and then built on it.

**Cause.** One CAS on one box settles a race, and everybody else knows a state by its rank alone. Two states of one rank are **twins**.

**Fix.** The rules of agreement are as they were. What is new only withholds an answer, quarantines a primary that is proved wrong, or changes a view. See [`twin.rs`](../crates/replica/src/twin.rs).
- Each copy is signed, in the same frame, in its follower's [roll](../crates/layout/src/roll.rs). That outlasts later writes of the bucket, and names the author of an empty state too.
- A writer reads both rolls beside its swap on the primary, and copies nothing if a twin is signed. It reads them again with its copies, and acknowledges only when both prompt followers have answered.
- Records are compared where a follower has the same rank: a copy's, and a write's base, both when that is read and before it is copied over.
- Gets, scans and absorbed puts go by a follower's state and not the primary's, if both have the rank.
- A writer that has met a twin quarantines the primary and ends the view. It then goes by authors alone, and no longer by having won. If the followers have moved on, its write ends unknown.
- A swap that loses to its own head quarantines that replica, and is in doubt: a reader may have copied its record.

**Tests.** Those from `a_writer_notices_that_its_primary…` to `a_loser_that_has_overwritten_the_winners_record…` in `sectors.rs`, and the seeds from 1,000,000,000,000 on, which bring old slots back also while calls run, some within a few round trips of a swap.
The model has no slot that goes back.

**Cost.** A write takes 8 frames and not 6; the two new ones touch only scratch space. It waits for the slower follower, until that is suspect. One that reads its base also reads the followers' headers.
The roll takes 2 MiB of a box's scratch space from the lanes. Two unrelated signatures are taken for twins about once in 2^49 reads of a row, which costs a repair and perhaps an unknown write.

## What is left

Each case needs the primary to forget amid a race, and one more thing.

1. **The twin's signature is gone or was never made,** and the followers have moved on. The roll has 262,144 places, so a writer that stalls between its swap and its copies for 26,000 copies to those boxes misses one twin in ten
   (`a_primary_that_goes_back_loses_no_write_of_a_server_that_sleeps_for_long`). A state is not signed if its author dies and a plain put builds on it. One twin in 4,096 has the same signature.
   A writer whose swap is answered only after it has resolved its doubt does not read the rolls.
2. **Each twin reaches one follower,** because their copies cross, or because a writer stalls after its swap and one follower lags. Gets may then see either until the view has changed, and that change may drop the one that was
   acknowledged while a follower was out of reach.
3. **A twin's descendant is copied over the other twin** by somebody who does not know its base: a reader, or a writer two ranks further on. The twin's author must have stalled or died, or it has quarantined the primary by then.
4. **A call that has waited for another's commit** reads the primary's twin, if the followers have meanwhile gone past its rank.

Weighed and not built:
- *To call every overtaken write unknown,* or each whose own signature is missing. Hot keys would have unknown writes with no fault.
- *Ancestors in the header.* That would close most of 3, but it reaches back less far than the roll, so 1 stays. A plain put would have to read its base, and an empty state could not be folded.
- *To copy to one follower first, and then to the other.* That CAS would settle 2 while both are prompt. The third copy would come a round trip later, and a hot bucket would take half the batches.
- *A link from each record to the one before,* which a step can follow as far as it likes, since nothing is reused while it lasts. It is the only way seen to close 1, and fails for a writer that outsleeps its step.

Two smaller things. A segment whose word goes back to a lease that has given it up is free again only when that lease ends. And the word after a folded head equals that head, so a CAS of it that
lands exactly 8 bytes early would pass for the swap. The simulator misdirects writes by whole slots.
