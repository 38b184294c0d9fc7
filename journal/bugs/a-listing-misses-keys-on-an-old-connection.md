# A listing missed keys on a connection that stayed open

**Who found it.** An independent test of clients.

**How it showed.** A client read one key every second, and scanned now and then. A minute after a second gateway had joined, it got 498 of 1,000 keys, and no error.

**Cause.** A gateway [lists everything](cluster-listings-repeat.md) for a connection until its client knows the new map, and took 16 calls at home for proof. On one key they prove nothing.

| option | verdict |
|---|---|
| Only `CLUSTER SLOTS` counts | Stock clients fetch the map over one connection of many. The others would repeat keys for good. |
| Only hash slots that came with the change count | The first gateway gains none by a join, so it would repeat keys for good too. And redis-py follows a few `MOVED` without fetching the map. |
| A `MOVED` to itself makes the client fetch the map | It would reorder pipelines. |
| **Count different hash slots** (chosen) | They are hashes, so each is a fresh chance for an old map to show. |

**Fix.** The gateway knows which part of its old share has gone to gateways that the connection's map lacks. It demands so many different hash slots in a row, all at home, that a client
with that map would pass once in a million times: 20 if half has gone, and between 8 and 270 in general. The count begins anew with each change.

**Tests.** The simulator's `a_client_that_kept_reading_the_same_keys_when_a_gateway_joined_misses_no_key`, and those of `cluster/known_map.rs`.

**Cost.** A client that does know the new map, but names few keys on an old connection, gets repeated keys there until it fetches the map over that connection, or reconnects.
It sends the same bytes as one that does not know it, so no rule serves both.

**What is left.** A client that picks its keys by their hash slots can still pass with an old map. And the chance is higher if a new gateway takes under a twentieth of any one's share.
