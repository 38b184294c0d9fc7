# Gets were refused while meta was down

**How it showed.** With meta dead and the free list used up, two thirds of the gets of expired keys were served, and the rest refused. So were a third of all gets, if the index was doubling.

**Cause.** Such a get has to write. The last reserve is for that, but only a sweep refills it, and only meta swept.

**Fix.** A server that has to use the last reserve says so in the box's word `sweep_wanted`. If meta's heartbeat stands still, the leading mender takes meta's slot, sweeps that box once, and frees the slot
(`mender/src/stand_in.rs`). That covers every reason for which a get writes.

**Tests.** `gets_of_expired_keys_go_on_without_meta`, `gets_go_on_without_meta_while_the_index_doubles`.

**Cost.** One more read of each box in each round of the leader. While it stands in, the mender needs up to 512 MiB for marks, and revokes servers that are half a second late.

**What is left.** With meta and the mender both down, nobody sweeps, and such gets are refused once the last reserve is gone. To call an expired key absent without deleting it would let a slower clock bring it back.
