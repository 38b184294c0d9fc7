# Bug: a planned stop left other servers' increments unknown

[Posts](../posts.md) have replaced combining.

**How it showed.** A tester of the clients found it. Clients of three gateways increment one counter. One gateway loses its clients, and then gets SIGTERM. In 4 stops of 12, clients of the *other* gateways stalled for the timeout, and were told `UNKNOWN`.

**Cause.** A [combiner](../hot-counters.md) keeps its role for as long as posts come, with or without clients. The gateway waited only for its clients, and ended with posts claimed. So did a program that dropped its `Client` and returned: the thread that closes the server was not waited for.

**Fix.** `Server::wind_down` claims no more posts, finishes those that it has, and waits until the boxes have their receipts. Each thread of a gateway does that after the clients have left, or 8 of its 10 seconds have passed. Clients keep all 10: when we gave them 8, an older test lost replies on a busy machine. Dropping the last clone of a `Client` waits for it.

**Not chosen.** `Server::close` also gives up the leases, which is not safe beside the calls of a client that is cut off. A `Client::close` would help only the programs that remember it.

**Tests.** `a_gateway_that_is_stopped_leaves_no_increment_of_another_unknown` and `a_program_that_ends_leaves_no_increment_of_another_unknown` failed before.

**Cost.** Dropping the last clone blocks for a round trip or a few, and beside a silent box for at most the timeout. A program that ends without dropping its client, as by `process::exit`, is like one that is killed.
