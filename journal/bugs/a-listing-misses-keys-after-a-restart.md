# A listing missed keys after a gateway had restarted

**Who found it.** An independent test of clients.

**How it showed.** An idle ioredis took its list of gateways while one of three was down. A minute after that had come back, it got 605 of 900 keys, and no error.

**Cause.** A connection remembered its map by the digest, which is the same again once the same gateways are back. So connections that had missed both changes passed for informed.

**Fix.** A gateway counts the changes of its map, and a connection goes by that count. If it has missed several, its client may have any map in between,
so it must [name](a-listing-misses-keys-on-an-old-connection.md) at least 35 different hash slots.

**Tests.** The simulator's `a_client_that_took_its_list_while_a_gateway_was_down_misses_no_key`, and `a_map_that_has_come_back_must_be_learnt_anew`.

**Cost.** After a restart, as after a join, an old connection that names few keys gets repeated ones, until it fetches the map or reconnects.
