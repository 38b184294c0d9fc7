# The sale at full size

## The questions

They and their marks were committed before any machine was started. [The last runs](four-hundred-servers.md) got 0.14 to 0.44 of the bare verbs, and calls failed with no fault.
One machine repeats that collapse with 64 servers behind capped links. It cannot say whether a cure holds for 400: they and 24 boxes take each other's cores there, a hot bucket's log grows with its servers, and no machine can be lost.
The machines are those of the last runs, the fewest that give each box a machine and leave the servers half idle: 24 of 4 cores, 24 of 8, and one of 8 for meta and the mender.

| question | pass mark |
|---|---|
| 1. What still binds or fails with 400 servers that one machine does not show? One short round of the new build comes first, so that a cause can be mended before the others. | Each route has its rate, its bytes for each call and its hottest links. Each failed call has its kind and the place that gave it up. |
| 2. Do 400 servers on 24 boxes get near the bare verbs through the library, on `onsale-holds` with 64 and with 256 calls in flight? 815b8476, the new build, the bare verbs and Valkey run in turn, three times. | 0.75 of the bare verbs of the same round, in each round. No failed call, also in the warm-up, and no wrong answer. |
| 3. Do cluster clients get near Valkey, in the same runs? | 0.75 of Valkey, likewise. No failed call and no wrong answer. |
| 4. Does that hold when a box's machine is destroyed at the peak, and when a gateway's is? | From ten seconds after the loss, 0.75 of the same yardstick. No failed call but those sent to the lost gateway. A recorded history that keeps every promise. |
| 5. Only if 2 to 4 pass: where is the limit? Machines are added until the bare verbs do 4 million calls a second. | The pool does 3 million. |

The runs may take 300 core-hours in all, and the first question 70 of them.
