# A rebuild made a forgotten slot final

**Found by** an independent test of the core, on real processes, in 3 of 3 tries.

**How it showed.** A write was acknowledged on two boxes. One forgot its slot, and the other was away until the mender replaced it. Gets were rightly refused at first, and then showed the old value for good.

**Cause.** Catching up judged by slots alone. Once the new replica was active, every step heard three replicas, and read no note.

**Fix.** A catch-up that lacks a position reads the notes of the other two. If one shows that a state above all slots was answered from, that replica is quarantined (`Heard::behind_its_note`).
The bucket is then like any other with one sound copy: the move waits for the box that is away, or for a salvage.

**Not taken.** To wait without a quarantine would leave no way out if that box never came back, for `salvage` looks for damage.

**Test.** `no_replica_is_rebuilt_from_a_slot_that_has_gone_back`.

**Cost.** Such a catch-up reads 8 more bytes for each bucket and replica, in one more round trip for each run of slots. One such bucket holds up the rebuild of its partition.
