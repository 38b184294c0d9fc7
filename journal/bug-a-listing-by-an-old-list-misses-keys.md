# A listing by an old list of gateways missed keys

**Found by** an independent test of clients.

**How it showed.** A client took its list, a gateway joined, and over a minute later the client scanned on new connections. It missed the newcomer's share.

**Cause.** A new connection was taken to know the present map.

**Wrong guess.** That [no rule can tell](bug-cluster-listings-repeat.md) such a client from one with a new list. Their bytes are the same, but not the past of their addresses.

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
`a_client_with_an_old_list_misses_no_key_though…` is expected to fail. And gateways keep this in memory, so it is gone once all have restarted.
