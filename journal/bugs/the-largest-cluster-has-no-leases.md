# The largest cluster did not fit in a box's leases

**Found by** reading, in an independent test of a long sale.

**How it showed.** Each thread of a gateway takes a lease on every box. 128 gateways of 16 threads need 2,048, and a box had 2,046. A server that found none blamed the clocks, and ran grace up to twenty times a second.
The menders' workers and the commands drew on the same slots.

**Fix.** A box has 2,560 slots. Applications get 2,430, which also covers 400 or 1,000 servers of one or two threads. Only workers and commands may take the last 128.
A server that two boxes of some partition turn away fails to connect within its timeout, and says why. After three refusals a node logs that, and tries only every few seconds.

**Rejected.** Twice as many slots. Grace reads the whole table, and a combiner a word for each slot.

**Cost.** Those two reads are a quarter longer, and there are a fifth fewer lanes for counters. That was not measured. 400 programs of 16 threads each still do not fit.

**Test.** `the_largest_cluster_fits…` fills the table by writing to it. So many real servers have not been run.
