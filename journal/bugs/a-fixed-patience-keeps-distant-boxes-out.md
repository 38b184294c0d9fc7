# A fixed patience kept a distant box out for ever

**Found by** an independent check of the promises, and a reading of the code for more of the kind.

**How it showed.** Three boxes without a witness-only box restarted, and one was 0.6 s away. The other two could not pass without its notes, and no mender was elected. A mender that was far from all boxes could open none.

**Cause.** One limit covered work of many round trips: opening a session, a format, a tick, reading a rival's heartbeat, a lease, and a handshake.

**Fix.** `Host::unless_silent` limits the time since a link's last reply. Sessions, heartbeats and leases use it, and each stage of a handshake has its own limit. Loops that race with servers keep an overall limit,
which grows with the median round trip. So does that of a box which reconnects, unless keys are closed without it. An election waits for slow boxes once one has failed without them.
A map waits for a majority for as long as that answers, and for the rest 2 s in all, or twice what the majority took.

**Why not silence alone.** Then every slow box would get a session and delay every map, which is worse than a dead one. And a box that falls ever further behind is never silent, so the poll keeps its limit too.

**Tests.** `a_bare_pool_reopens_though_one_box_is_far_away` and `a_distant_mender_lets_boxes_in`. On real processes the bare pool served after 17 s (one run).

`recover-map`, `trust-disk` and [`status`](status-calls-a-distant-box-unreachable.md) had the same mistake, and limit silence too.
