# Clients that wrote once and stopped reading kept all others from large values

**Found by** an independent check of the promises.

**How it showed.** 80 clients each sent a `SET` and twelve `GET`s of 1 MiB, and read nothing. Every other client's `GET` of that value was then answered `UNAVAILABLE`, for as long as they stayed.

**Cause.** A value that has been begun must be sent whole, and a client whose pipeline has written [must not be closed](a-long-pipeline-is-sent-again.md). So each kept a value in the gateway's memory without end.

**Fix.** When memory is short, the replies of a writer that has taken none for a second are parked in the pool, in parcels of about 128 KiB. The connection keeps 256 bytes, whose going shows that its client reads again.

| option | why not |
|---|---|
| Close it after all | If it was only paused, it sends its pipeline again. |
| Read the value again when it reads on | The value may have changed, and a script's reply cannot be read again. |
| Give pipelines that have written only a share of the memory | Hoarders would still keep those from their values, and a `SET` of a large value with a `GET` right behind it counts as one. |
| Begin a value only if the socket takes it whole | Linux allows that on loopback, and not on an ordinary link. |
| A temporary file | A gateway has no disk. |

**Cost.** Parked replies take room in the pool, up to one turn's for each connection, and a gateway that dies leaves them for a day. An export that is made meanwhile has them too.
Whoever needs the memory waits for those puts. A client that reads on during an outage waits for its end, and one that comes back after more than a day is closed.

**What is left.** While the pool is full or out, the replies stay in memory as before. And a client that takes a little each second keeps its value until it has all.

Tests: those of `gateway::hoarders` in the simulator.
