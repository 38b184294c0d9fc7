# A box that had come back empty was never filled

**How it showed.** Seed 90017647 at `52bf7cc`. The partition kept two replicas, and `status` said that no move had begun, though all boxes ran and had room.

**Cause.** A formatted box takes no replica until the duty that grows the index has given it the pool's level. That duty rests while the pool is quiet, which it is 20 rounds after the last stir.
The mender was paused for longer than that, just after it had let the box in. The duty woke to a quiet pool, and never looked. The next write would have ended it.

**Fix.** The duty rests only if nothing has stirred since its last round began. It costs one more round after a stir.

**Siblings.** The duty that begins moves also rests, but looks every 32 rounds anyway. The patrols compare the boxes' words with those of their last walk, and not times.

**Test.** `an_empty_box_gets_the_level_of_the_index_though_nothing_is_written`.
