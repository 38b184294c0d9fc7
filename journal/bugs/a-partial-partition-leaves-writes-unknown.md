# Bug: under a standing partial partition, writes of a shared key ended unknown

**How it showed.** A tester of the promises found it. Each of three gateways has long been cut off from another box, and nothing changes any more. Between 1 and 4 in 1,000 writes of one key were answered `UNKNOWN`, after 5 to 25 ms of their 2 s. No answer was wrong.

**Cause.** No box is reached by all, so the gateways depose each other's primaries without end. A rival commits a write on the follower that its author lacks, and builds on it. The third gateway then changes the view, and names only the rival's state.
The author needs a [voucher](primary-gives-a-rank-twice.md), and the only one lay on the follower that it could not reach. We traced 24 such writes: each swap was known to have won, none had met a twin, and each lacked its proof.

**Fix.** Whoever commits another's state while it does without a follower leaves the voucher on the primary too. An author in doubt that does without a follower looks there. Any two servers that write in one view share its primary.

A voucher means what it did: a follower has held that very state. It is left at the same moment, and after the same checks, as the one on the follower. The model is unchanged, for it lets an author find a voucher wherever that lies.
The new one tells an author something only if it and the rival each miss another follower. If the primary then also forgets a flushed write, that is the [known issue](primary-gives-a-rank-twice.md#what-is-left) that no design avoids, and which loses a write that its author has committed itself just the same.

**Not chosen.** To leave every voucher on the primary too. That would add verbs to each write while a box is out, and an author that has committed its own state needs none.

**Test.** `a_write_is_not_unknown_though_each_server_lacks_another_box` failed before. Three simulated servers that merely race under such cuts did not show it in 4 s. The tester's script had 81 unknown writes in 52,409 before, and none in 82,250 after.

**Cost.** Only while a follower is out or late: three small writes for each state that somebody else commits, and one more round trip for an author in doubt that has found no voucher. No format changes. Older nodes neither leave these vouchers nor read them.

**Met on the way.** This fix moves the simulator's dice. On top of a904ad4, seed 9765 then failed with `box2 is doubted as Unwatched for no reason`: a refusal, and no wrong answer. A new mender had taken over, and the box restarted during that mender's very first stamp, while a third box was out.
By reading, the mender is right, for it never learnt that it had stamped the box. The checker in `doubts.rs` excuses that for the first stamp of a boot, and not for the first of a mender. We changed neither, and other commits have moved the dice again, so some seed may yet meet it.
