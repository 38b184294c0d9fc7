# A gateway that is cut off with its zone claims every hash slot

**Found by** an independent test of zones.

**How it showed.** One of three zones was cut off from the others, while clients still reached all gateways. Its gateway served no key, and gave a map in which it had all 16,384 slots. A client that took that map failed 30 of 30 calls, though two gateways served every key.

**Cause.** It still read its own zone's boxes, where the others' pulses stood still, and took them for dead. It kept the gateways that it last knew only if no box answered at all.

**Fix.** A gateway forgets another only at a beat that has reached most of the panel. While it serves no key, its map has all that it has not forgotten. It is then worse off than they are, has no slots, and answers `CLUSTERDOWN`.
One that still serves some keys goes by the cards that it sees, as before. If most of the panel were really down, the last card of a dead gateway would otherwise take all slots from the living.

**Cost.** A gateway that dies together with most boxes stays in the others' maps until they serve a key again.

**Test.** `a_gateway_that_is_cut_off_together_with_one_box_gives_up_its_hash_slots`, in the simulator.
