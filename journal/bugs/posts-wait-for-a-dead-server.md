# Bug: every increment of a counter stood still for 0.67 s when a gateway died

**Found by** an independent test of the promises. Clients of four gateways incremented one counter, and one gateway was killed. After about one kill in three, all increments through the others waited for a third of the timeout.

**Cause.** The dead gateway had served the others' posts, and its sign stayed up for a second or two. A poster saw that the bucket stood still, and ran its post itself. But that call stood back for the sign, until the poster insisted.
Each sight of the sign put that off, up to a third of the deadline. Then all posters raced at once.

**Fix.** Only a bucket that moves shows that its server lives. After six round trips without a new state, the posters bid for the sign by a CAS. The one that gets it minds no sign, makes the next state, and serves the others from then on.
It also sends the replies that the dead server still owed. If it dies too, the next bid follows six round trips later. The random deference by the size of the crowd is deleted.

In 20 kills the longest wait through another gateway is now 0.08 s, on a busy machine.

**Cost.** One round trip for the bid, also where a server has simply left.

**Test.** `posts_wait_only_some_round_trips_for_a_server_that_has_stopped`.
