# A subscriber skips messages if the gateways' timeouts differ

**Found by** an independent test of the collections and of publish and subscribe.

**How it showed.** The subscriber's gateway had `--timeout-ms 10000`, and the publisher's the default. Their link was cut. The subscriber missed messages whose `PUBLISH` had succeeded, and was handed 17 to 20 later ones before it was closed.

**Cause.** A source goes on without a follower after twice the patience, and a follower trusts it to wait one and a half times. Each worked the patience out from its own timeout. So did each end of a link for its pulses, and for how long a silence may last.

**Fix.** The patience, the pulses and the silence are constants, at the values that the default timeout gave. A gateway's timeout decides only what no other counts on: how long it dials, and how long its subscribers wait in doubt before they are closed.

**Cost.** A gateway with a long timeout now gives a silent link up after a second, like any other.

**Test.** `a_follower_is_no_longer_sure_in_time_if_the_timeouts_differ`, in the mesh's tests.
