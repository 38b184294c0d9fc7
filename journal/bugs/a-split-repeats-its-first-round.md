# Bug: a split repeated its first round for ever

**Found by** the simulator's siege, seed 2655 at 33d6d2d8, in CI: with the mender dead, gets of three keys ended as unavailable for eight seconds, though all their replicas were sound.

**Cause.** A call that finds its bucket unborn splits the parent itself. A large bucket goes in rounds: the child takes some keys, and then the parent sheds them.
The split ended with the call, and only a whole round counts as progress. Here a round took longer than a call's 40 ms, for a move gave the bucket four replicas to read.
So each call wrote the child again with a key that it had, and ran out of time before the parent had shed it. The trace has about forty such writes.

**Fix.** When a server's call runs out of time in a split, the server goes on with the split in the background: one task for each child, for at most `hang_up_after`, with the call's tier of space.

**Not kept.** To skip the write of a round that the child has already was not enough. The shedding still came too late.

**What is left.** Calls on the child are refused until the split is done. A call that is dropped before its deadline begins no such task.
