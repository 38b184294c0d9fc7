# Bug: a gateway that lacked one box starved on a busy key

**Found by** an independent test of the core. One gateway made 2,000 increments of a counter a second. A second had lost its link to one of the counter's boxes. For one box of the three, most of its increments waited for 2 s and were refused.

**Cause.** Claims, wishes, signs and letters lay on the first of the bucket's boxes that a server used. So the two met on different boxes. The busy one never saw a claim, and left no gap between its batches.

**Fix.** Each server reads and writes all of that on the first two boxes that it uses. Any two such pairs have a box in common. A letter goes to the first box that shows the sign, and its receipt says which that was, so that its thanks are found.
Now none of 320 increments fails, whichever box is cut.

**Cost.** A look for claims or for the sign takes one more verb, in a frame that leaves anyway. Whoever serves a bucket reads a second board of 2.5 KB for each state, and waits for that for one round trip at most.

**Tests.** `increments_are_served_whichever_box_one_server_lacks` and `claims_are_heeded_whichever_box_one_server_lacks`.
