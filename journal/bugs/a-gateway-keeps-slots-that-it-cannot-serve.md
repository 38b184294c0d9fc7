# Bug: a gateway kept hash slots that it could not serve

**Found by** an independent test of clients, and by a script of the simulator.

**How it showed.** Cluster clients stayed with a gateway that answered `UNAVAILABLE`, while others could serve. There were three ways.

| the gateway | cause | fix |
|---|---|---|
| lacks one box and the witness | It counted two boxes in reach as enough. | It asks `protocol::service::serves`. |
| lacks the first three of many boxes | Cards were only on those, so it took all other gateways for dead. | Each writes its card on every box, and still reads three. |
| has never reached the pool | It had every slot in its own map. | It answers `CLUSTERDOWN`, and after one timeout gives no map either. |

To keep the last known cards instead would fail when those three boxes really die together with a gateway: all survivors would hand their slots to the dead one.

**Cost.** One write of under 256 bytes for each gateway and further box, every 150 ms.

**Tests.** `a_gateway_without_a_box_and_the_witness_gives_up_its_hash_slots`, `a_gateway_that_reaches_only_later_boxes_sends_its_clients_away`, `a_gateway_that_starts_cut_off_sends_its_clients_away`.
