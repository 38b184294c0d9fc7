# The disks knew of only one machine, and a wrong clock deleted a key

**Who found it.** A search of 100,000 new seeds at `3dc6bc5f`, in seed 130,083,445.

**How it showed.** All boxes restarted. A new mender, whose clock was an hour ahead, deleted a key that had ten minutes left. Three servers with the right time were reconnecting.

**Cause.** The disks remember whether the pool had only one machine. If so, a clock that its host calls synchronised is believed at once, for no other will come to confirm it. Here they said so of a pool with five.
By reading, that has two causes. A leader learnt of other machines only from votes, but could write the time before it had counted one. And while it doubted the time, it went on writing that first word.

**Fix.** A recent reading from another machine is enough. An old one is not, for it may be this machine's from before a reboot. A leader in doubt takes the claim back, and leaves the time as it was.

**Tests.** `a_node_that_has_just_started_does_not_call_its_machine_the_only_one` and `a_node_that_doubts_the_time_still_tells_the_disks…`. Both failed before.

**What stays.** A leader that starts before all other nodes is right to call its machine the only one, until its next tick.

**Cost.** None.
