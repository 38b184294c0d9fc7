# Bug: after `trust-disk`, the third box undid new writes and brought deleted keys back

**Found by** an independent test of the operator's tools.

**How it showed.** B lags, C is out, and A goes back to a copy and is trusted.

- Gets found the lost keys absent, and `DEL` agreed. When C returned, 200 of 200 were back.
- If A and C had restarted since the copy, C also undid about 70% of the writes that were acknowledged after the command.
- If B had only been paused, versions repeated, and `EXEC` missed another client's write.

**Cause.** A trusted disk was let in as after a plain restart, and believed as if it had passed its witnesses. But it forks history. C kept the highest rank in every bucket that was only read.
The election went on from A's and B's old map, so C's terms and generations were the higher too. And C still counted as active, so no floor rose.

**Fix.**

- The map marks the replicas as `Trusted`, also across further restarts. If all three come together, they catch up and nothing is lost.
- Otherwise the third replica is given up. The two are then fenced, for a server with an older map could still read the third. Only then is the trusted one believed, on a new floor.
- An election that counts a trusted disk skips 2^20 maps and 256 generations. Its term leaps to the clock, so that of two forks from one map the later wins. `recover-map`'s term does the same.

Giving the third up as the disk is let in would need no mark. But it may not be known yet which of the other two will stay out.

**A bug in the first version.** The search of forks left 6 of 100 pools unhealed. C's old arrays showed states that no replica had, so they were kept as evidence, and C had no other array to be rebuilt in.
States from below the floor now count as evidence only where the two replicas are not whole.

**Cost.** Nobody knows whether a trusted disk was old. So the third box is rebuilt in any case, and until then its keys have two copies. The status is a new value in the map, which older nodes cannot read; earlier pools open unchanged.
After about four leaps a generation has more than 10 bits, and an empty bucket that has had over 4,096 writes keeps a record.

If one of the two is lost for good before that rebuild, its keys [wait for the operator](keys-with-one-replica-stay-closed.md). Before this fix the third would have served, perhaps with what was given up.

**Tests.** `a_trusted_replica_is_believed_only_once_the_third_is_given_up_and_out_of_every_step`, and the search of forks. Of 150 seeds, 38 failed without the mark and 29 without the leap, each counting up to 7 from the bug above.
