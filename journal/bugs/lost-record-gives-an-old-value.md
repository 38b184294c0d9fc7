# A record whose write was lost gave an old value

**How it showed.** One box lost the write of a record, at an address that had held an earlier record of the same bucket. Gets returned the old value, and a write crashed the gateway.

**Cause.** A record's checksum covers its bucket and its head, but a head is only an address and a size, and repeats.

**Fix.** A record is damaged if the words beside its head were made for another (`Slot::disowns`). A state that has no summary, such as one with an open promise, leaves a *pledge* there instead:
a hash of its vote and its author. Gets, steps, the undoing of flipped bits and the sweep all ask.

**Tests.** `an_earlier_record_under_the_same_head_counts_as_damage` in the simulator, and `a_slot_disowns_any_record_but_its_own`.

**Cost.** A change of format, and two short hashes for each record that is read. A slot whose summary is torn vouches for nothing, until it is mended.
