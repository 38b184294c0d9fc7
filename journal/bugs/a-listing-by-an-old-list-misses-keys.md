# A listing by an old list of gateways missed keys

**Found by** an independent test of clients.

**How it showed.** A client took its list, a gateway joined, and over a minute later the client scanned on new connections. It missed the newcomer's share.

**Cause.** A new connection was taken to know the present map.

**Wrong guess.** That [no rule can tell](cluster-listings-repeat.md) such a client from one with a new list. Their bytes are the same, but not the past of their addresses.

| option | verdict |
|---|---|
| A join moves no share of a listing | It fails once the old gateways have restarted, and a gateway would list keys for which it answers `MOVED`. |
| Refuse a listing on a connection that has not fetched the map | Stock clients fetch it over another one, so none could list. |
| An address is informed for connections that it opens within a minute of a fetch (built, and undone) | Stock clients connect lazily. In an independent test, one with the present map got 700 keys for 300, with no end. |
| **An address is informed once it has fetched the new map** (chosen) | One short job clears every idle program on that machine. |

**Fix.** `cluster/origins.rs`. Gateways remember the last map of each address, and list everything for its connections if that lacks a gateway. Stock clients ask any gateway for the map, so the cards pass each fetch on.

**Tests.** `a_client_that_connects_anew_with_a_list…`, `no_key_repeats_once_an_address…`.

**Cost.** Cards have another field, so gateways of the last release and of this one form no cluster together.

**What is left.** Two programs at one address, of which one has fetched the map, send the same bytes from the same place. One must get each key once and the other all, so no rule serves both:
`a_client_with_an_old_list_misses_no_key_though…` is expected to fail.

## After a restart

Gateways keep this in memory, and took an address of which they knew nothing for informed. So after a join and a restart of all, a client with the old list got 502 of 1,000 keys, as from a Valkey cluster.

| option | verdict |
|---|---|
| **An address is informed only once it is known to have fetched the map** (chosen) | Forgetting is safe, so the table of addresses can have a bound. Keys repeat after a restart, until the client fetches the map. |
| Keep the table on the boxes | Scratch space is gone after a restart of the pool, and anything durable makes `CLUSTER SLOTS` a write. |
| Gateways that stay remind one that restarts | One that was paused has missed fetches, and would vouch for an old list. |

Every client of a new cluster now rests on the news, which before only mattered after a join. So five things changed with it.

- News stays on a card until the gateways agree, and for 16 beats if there is room. The first news of an address counts for its open connections however late it comes: 100 machines that start together need four seconds of cards.
- `CLUSTER NODES` from an unknown address counted as a fetch, which would let a program's question vouch for its library's old list. Not to count it would repeat keys for Lettuce and `redis-cli --cluster` for ever.
  Those ask every gateway, which a client with an old list cannot. So that counts.
- An address is hashed to 32 bits. With 16, one client in 160 of a fleet of 400 would pass for another.
- A client that is seeded with `localhost` fetches from another address than it lists from. So loopback counts as the IP address that the gateway advertises.
- A connection that may have any map must name 270 hash slots to show that it has this one.

**Cost.** A client that fetches the map through a balancer which hides its address, and never from a gateway itself, gets repeated keys on connections that name few keys.
