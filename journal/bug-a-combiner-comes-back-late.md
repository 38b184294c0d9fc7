# An increment is refused when its combiner comes back late

This is open.

**How it showed.** Once, `boxes_are_killed_frozen_and_cut_off` met one needless refusal. An increment of a hot counter ended as not done after 1.94 s of its 2 s.
Another server had been cut off from 40 ms after that call began, until about 1.85 s. The caller's later increments of that counter waited until then too, and other callers' went on.

**Cause,** inferred from that record. The other server was the combiner, and had claimed the increment. Its caller must then wait, or it might be applied twice.
The combiner came back after its patience had run out, and said that it had not applied it. By then no time was left for another try. Had it stayed out, the call would have ended unknown, which the promises allow.
`no_increment_is_refused_when_its_combiner_comes_back_late` shows such a refusal in the simulator, and is expected to fail.

**No fix was built.** To answer "unknown" would satisfy the fault run, and tell the caller less than is known. To take a claim back from a silent combiner needs a fence in the bucket, which is a change of the protocol.
The fault run is unchanged, so it can meet this again.
