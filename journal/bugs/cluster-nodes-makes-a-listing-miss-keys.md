# A listing missed keys after its program had asked for the nodes

**Found by** an independent test of clients: 498 of 1,000 keys, after a join and `cluster_nodes()`.

**Cause.** The gateway took the connection to know the new map, but the library had only passed the reply on.

**Fix.** `CLUSTER NODES` no longer counts. A client that takes its map from it gets keys twice until its calls show that it knows.

**Test.** `a_program_that_asks_for_the_nodes…`.

**What is left.** A program that sends `CLUSTER SLOTS` or `SHARDS` itself cannot be told from its library.
