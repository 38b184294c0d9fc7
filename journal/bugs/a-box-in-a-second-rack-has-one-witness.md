# Bug: a box in a second rack had one witness

**Found by** an independent test of disks.

**How it showed.** Three boxes in one rack got a fourth in another. One box died, and half of the keys were refused for good, each with two sound replicas.

**Cause.** No other rack might have more than half of a list, and the new box knew only one other rack.

**Fix.** With fewer than three racks the loss of one costs keys their replicas anyway. So where the racks allow no list of three, it is filled regardless of them. A list of two remains for pools of three racks in which only that lets a rack go.
The mender revises the lists of existing pools by itself.

**Cost.** None was found.

**Test.** `a_pool_of_two_racks_outlasts_one_box`.
