# Bug: `status` named no remedy when a box without replicas held up the election

**Found by** the simulator's search, in a trial whose operator ran `trust-disk` only when `status` asked for it.

**How it showed.** All boxes were up, one of them empty, and no mender was elected. A voter that was being drained had lost its note on the empty box.

**Cause.** `status` named a disk only if one of its replicas was waited for.

**Fix.** It also names a voter that has not passed, once all voters answer and the election still fails for want of a pass.

**Test.** `status_names_a_box_without_replicas_whose_vote_is_in_doubt`.
