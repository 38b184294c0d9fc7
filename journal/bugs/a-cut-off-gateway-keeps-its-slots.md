# Bug: a cluster gateway that was cut off from the boxes kept its hash slots

**How it showed.** A tester of the clients found it. One of three `--cluster` gateways loses its links to two of three boxes. For as long as the cut lasts, every cluster client is refused 12 keys of 30, for the healthy gateways send it there.
If it loses all three, the others take its hash slots, but clients that were running never learn that: no client fetches the map on `UNAVAILABLE`.

**Cause.** One box is enough to show a card, and it takes two to serve. With no box, a gateway kept its last map.

**Fix.** A card says how many partitions its gateway cannot serve, once that has lasted for three beats. Only the gateways with the fewest get hash slots. So boxes that are really down, and so out for all, change nothing.
A gateway that reaches no box goes by the cards that it last saw. One that is cut off still tries each command that it does not redirect, and says `CLUSTERDOWN` where that fails for want of boxes. Its metrics count that as `UNAVAILABLE`.

**Not chosen.** If a gateway without a majority showed no card, two dead boxes of a large pool would dissolve the cluster. If one without any box answered `MOVED`, clients would go in circles while all boxes are down.

**Tests.** Three in the simulator's `gateway/cut_off.rs` failed before: the gateway reaches one box, none, or only some partitions. Each also heals the cut.

**Cost.** Cluster gateways have one more error word, which the checkers now take for a refusal. A card has one more field. Cards live for under a second, so no pool is affected, but gateways of this build do not see those of earlier ones.

## A gateway that is stopping

The same tester found the reverse. On SIGTERM a gateway closes its port, but showed its card until its process ended. With one slow client that takes 10 seconds, in which cluster clients were sent to the closed port.
Now it shows no card once it is told to stop, so the others take its hash slots as if it had been killed. That costs nothing. Test: `a_gateway_that_is_stopping_gives_up_its_hash_slots`, which failed before.

## What is left

Gateways meet on the first three boxes that each reaches. One that has lost just those, in a larger pool, sees no other card, and cannot tell that from the death of the other gateways with those boxes.
If it sent its clients to the dead, they would lose the keys that it can still serve. Cards on every box would tell, but each gateway would then read 32 KiB from each box at each beat.
Test, expected to fail: `a_gateway_that_reaches_only_later_boxes_sends_its_clients_away`. Likewise a gateway that has never reached a box knows of no other.
