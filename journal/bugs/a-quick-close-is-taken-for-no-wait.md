# A write that was given up within 50 ms replaced a newer one

**Found by** an independent test of the known issues.

**How it showed.** A client that had been served before sent ten `SET`s, closed after 20 ms, and set the last key anew on another connection. The older value stayed in 20 of 20 trials, with no fault. Valkey lost none.

**Cause.** A close within 50 ms of a command was taken for that of a script which wants no replies, whatever the connection had done before.

**Fix.** A connection has *waited* once the gateway has answered all that it had sent. Any close then gives up. The gateway finds that out just before it writes the last reply, by one read that finds nothing.
To look afterwards would miss a quick client, whose next command is there already. `CLIENT REPLY OFF` and `SKIP` have their commands run whenever they close, and so has a first burst that comes together with its close, also after a stall.

**What still goes by the time.** Only a connection that has never been answered in full. One that waits for its very first reply and one that ends a script send the same bytes, so a close after 50 ms counts as giving up.
A client that always has some commands under way looks like `nc -N`, so such a stream still ends once it has stood still for 0.25 s. Without those two, writes that are dropped today would land over newer ones.

**Cost.** A program that has read a reply, and later sends writes and closes without reading, loses those writes. So does a slow producer in front of `nc -N`. Each connection makes one more read, once.

Tests: `a_client_that_has_ever_waited_gives_up_by_closing_however_soon`, `no_write_lands_that_was_given_up_at_once`, and `a_client_that_does_not_wait_has_its_commands_run_after_a_stall_too`.
