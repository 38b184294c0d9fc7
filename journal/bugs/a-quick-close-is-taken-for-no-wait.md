# A write that was given up within 50 ms replaced a newer one

**Found by** an independent test of the known issues.

**How it showed.** A client that had been served before sent ten `SET`s, closed after 20 ms, and set the last key anew on another connection. The older value stayed in 20 of 20 trials, with no fault. Valkey lost none.

**Cause.** A close within 50 ms of a command was taken for that of a script which wants no replies, whatever the connection had done before.

**Fix.** A connection has *waited* once the gateway has answered all that it had sent. Any close then gives up. The gateway finds that out just before it writes the last reply, by one read that finds nothing.
To look afterwards would miss a quick client, whose next command is there already. `CLIENT REPLY OFF` and `SKIP` have their commands run whenever they close, and so has a first burst that comes together with its close, unless it stands still for 0.25 s.

**What still goes by the time.** Only a connection that has never been answered in full. One that waits for its very first reply and one that ends a script send the same bytes, so a close after 50 ms counts as giving up.
A client that always has some commands under way looks like `nc -N`, so such a stream still ends once it has stood still for 0.25 s. Without those two, writes that are dropped today would land over newer ones.

**Cost.** A program that has read a reply, and later sends writes and closes without reading, loses those writes. So does a slow producer in front of `nc -N`. Each connection makes one more read, once.

**A bug of the fix.** At first such a burst ran on after any stall. An independent test sent three `SET`s on a new connection, closed after 20 ms and paused the gateway for 0.6 s: the older value replaced an acknowledged one in 10 of 10 trials, and in none before the fix.
A test had covered that, and had been given a `PING` to pass. The two clients send the same bytes, and to drop a write that nobody confirmed is better than to overwrite one that was. So the standstill again ends the writes of every closed client that is not muted.
`no_write_leaves_after_a_stall_for_a_client_that_closed_just_before_it` has its case back. It costs a script's short burst if the gateway or the pool stalls just then.

**What is left.** The same test found that a gap of 3 ms in the input of `nc -N` is enough to count as a wait. The gateway cannot see whether its reply was read, and a half-close looks like a full one until a reply is reset.
So any rule that runs those writes also runs those of a client that greets, writes and is cancelled, which is this bug.

Tests: `a_client_that_has_ever_waited_gives_up_by_closing_however_soon`, `no_write_lands_that_was_given_up_at_once`, and `a_client_that_does_not_wait_has_its_commands_run_after_a_stall_too`.
