# A leader that could not be elected kept the lead

**Found by** an independent test of disks and restarts.

**How it showed.** The leading mender was cut off from one box and the witness. A standby that reached all never led, and after two restarts every key was refused.

**Cause.** A leader resigned only if it could not dial most voters. But an election also needs the witnesses of a bare majority.

**Fix.** It resigns once its elections have failed for two seconds, whatever the reason, and the dialling is gone. On etcd it revokes its lease, and asks again after half a second, in which a standby asks twice.

**Test.** `a_leader_that_cannot_be_elected_gives_way`.

**Cost.** While no election can succeed, a sole mender on etcd rests for half a second after every two, and several take turns.
