# `pace` capped neither a doubling nor the scrub

**How it showed.** In an independent test of the operator's tools, a mender under `pace 64K` read 150 MiB in 2.8 s to double the index.

**Cause.** Only catching up paid the cap. Its workers divide that by their claims, and the other jobs have none.

**Fix.** Under a cap only the leader's thread splits and patrols, so there is nothing to divide among workers. A count of the workers would have needed a new word on the boxes.
Among the kinds of work the shares are fixed: each leaves a sixteenth to the less urgent. With one queue for all, the scrub's large payments would starve a doubling's small ones.
With strict priority, a rebuild could wait for ever for a repair by the scrub.

**Cost.** Under a cap a rebuild gets 15/16 of it, and doublings and patrols get one thread however high it is.

**Not capped.** The deletes of expired keys, which a full pool needs, and the clearing and filling of the space for a new level.

**Tests.** `pace::*`.
