# A box that was being replaced gave up its own copies

**Found by** an independent test of changes of boxes.

**How it showed.** A box was over 85% full, and `replace-box` gave it a larger heir, which died at once. The mender gave up copies on the old box for room. One more dead box then closed their keys.

**Cause.** From the start of a replacement the old box's replicas belong on its heir. A replica that belongs on a box which is gone counts as a guest.

**Fix.** A box that is being drained gives up no replica for room.

**What it costs.** A real guest on such a box stays until the drain moves it.

**Test.** `a_full_box_keeps_its_own_replicas_when_its_heir_dies`.
