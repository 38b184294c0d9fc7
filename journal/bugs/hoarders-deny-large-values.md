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

**Cost.** Parked replies take room in the pool, up to one turn's for each connection, and a gateway that dies leaves them for a day.
Whoever needs the memory waits for those puts. A client that reads on during an outage waits for its end, and one that comes back after more than a day is closed.

**Two bugs of the fix,** both found by an independent test.

- Only the pool's refusal bounded the parking. 20 clients that did not read a list of 8 MB took all 26 MiB of a small pool, and up to 185 of another client's 200 small `SET`s got `OOM`.
  Now a gateway first reads one word on each box, the room that its last sweep found. It leaves out a tenth of each box, and parks up to a third of the rest. That costs a round trip each time that a connection is parked.
- Parcels counted as settings, so exports and backups had them, with values that had been flushed since, and an import stored them. They now have a role of their own, which no copy carries: `no_export_and_no_backup_has_parked_replies`.

**What is left.** While the pool is full or out, or the gateway has parked its share, the replies stay in memory as before. Gateways learn of each other's parcels only by the sweeps. A stop leaves the parcels of the clients that it cuts off to expire. And a client that takes a little each second keeps its value until it has all.

Tests: those of `gateway::hoarders` in the simulator.
