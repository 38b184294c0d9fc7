# A write ended unknown because its voucher was still on its way

**Symptom.** Eight gateways put one key 2,000 times a second, and one frame in fifty was up to 50 ms late. Nothing failed, and no call took over 0.7 s.
In three runs of four, 1 to 12 of 30,000 puts ended unknown.

**Cause.** The author of such a write knew that its swap had won, and saw later states of that view committed. That is no proof, for they may have come by a [twin](primary-gives-a-rank-twice.md). It needs a voucher, and found none.
In the one case that was watched, it found one when it asked 20 ms later.

By the code, that can happen as follows. A server that builds on a state without the second follower leaves the voucher itself, and others who copy its work rely on that. But its frame to that follower may be the late one.

**Fix.** An author who lacks only a voucher asks again after 6 ms, and then after twice as long each time, for 0.4 s in all. No rule has changed: the same question was already as good at any later time.

| option | why not |
|---|---|
| Whoever copies a state vouches for what it replaces | It cannot tell whether that has lost to a twin. |
| Wait until the deadline | A voucher that has been overwritten never comes, and the server's other writes of that bucket wait meanwhile. |

**Cost.** A write whose vouchers are gone is told so 0.4 s later.

**What failed.** The simulator's crowds did not show it in 200,000 puts, with frames up to 250 round trips late. `a_writer_in_doubt_waits_for_a_voucher_that_is_still_on_its_way` holds the vouchers back by hand.
