# Bug: a doubling that had run out of room kept new boxes waiting

**Found by** an independent test of the core.

**How it showed.** A pool filled up while its index doubled. `add-box` then stood still for 90 s, and a box that came back empty got no replica for a minute.

**Cause.** A box takes no replica until it is widened to the pool's level. That was done once in each round of splits, and a round waits up to 5 s for room in every fourth partition.

**Fix.** Boxes are widened while the splits wait. To end the round at its first failure would let one damaged partition hold up all later ones.

**Cost.** None was found.

**Test.** `a_doubling_that_has_run_out_of_room_keeps_no_new_box_waiting`.
