# An increment is refused when its combiner comes back late

[Posts](../posts.md) have replaced combining.

**How it showed.** Once, `boxes_are_killed_frozen_and_cut_off` met one needless refusal. An increment of a hot counter ended as not done after 1.94 s of its 2 s.
Another server had been cut off from 40 ms after that call began, until about 1.85 s. The caller's later increments of that counter waited until then too, and other callers' went on.

**Cause,** inferred from that record. The other server was the combiner, and had claimed the increment. Its caller must then wait, or it might be applied twice.
The combiner came back after its patience had run out, and said that it had not applied it. By then no time was left for another try. Had it stayed out, the call would have ended unknown, which the promises allow.
An independent run of the tests on an idle machine met the same in `a_box_is_added_and_drained_amid_other_faults`, 2 times in 8, with a frozen server.

**Fix.** A claim alone no longer allows a swap (`client/src/write/hold.rs`). For each attempt the combiner swaps a new permit into the post and its stub, beside its read of the record. The permit is the author of that attempt's state, and a note gives its rank.
A poster whose word has stood still takes it away. Only the attempt that the word named is then open. The poster moves the bucket past that rank, and reads from its history or the vouchers whose state won (`doubt::fate_by_holder`, which the model runs).
If it was the permit's, a draft of the receipt has the sum. Otherwise the poster makes the increment itself. If nothing tells, it waits as before.

An older combiner would swap without a permit, so the wire version is new.

**Rejected.** To answer "unknown" would satisfy the fault run, and tell the caller less than is known. An earlier trial gave a permit for one swap only, which left a freeze just after a lost swap open.

**Tests.** `no_increment_is_refused_when_its_combiner_comes_back_late` was expected to fail, and passes unchanged. `scenarios/combiners.rs` stops the combiner at one verb after another, and demands that each sum is told once.

**Cost,** by `ppool-sim crowd`, summed over seeds 0 to 5:

| crowd | increments, before and after | refused, before and after |
|---|---|---|
| 8 servers | 7,394 and 6,930 | none |
| 300 servers | 51,126 and 49,651 | none |
| 3 servers that are short of cores | 817 and 804 | 163 and 156 |
| 200 servers and 30 keys at 7 ms, with one frame in 20 late | 131,465 and 121,976 | **0 and 1,314,** on three seeds, of which the worst refused 6.4% |

The last row is a known issue that has become more common. It is not traced; a batch now waits for its slowest permit.

**A cut between the swap and the drafts.** The drafts travelled beside the swap. If neither the post nor its stub was on the primary, a cut could let the swap through alone, and the poster waited for the combiner to return. Six of eight runs of the script met that.
A draft that is not on the primary is now waited for. That would cost a third of the counters a round trip in each batch, so the meeting place is now the bucket's usual primary. Only a bucket whose view has moved on still pays.
That left three of eight. A server that comes back from a cut claims the bucket with all that time as its wait, and the combiner slept for 0.3 s until its turn, though the claim ended after 10 ms. A combiner now keeps looking.
One of twelve is left. The combiner stood back for 0.1 s and was then cut off, and a poster took its post back only after two periods of 0.4 s. To look more often would halve that, and has not been tried.
