# A gateway writes by an old setting of keyspace events

**Found by** an independent test of zones, and one of clients for the transaction.

**How it showed.** A gateway was cut off for 1.5 s, while another answered `CONFIG SET notify-keyspace-events`. Once it was back, its first writes had no events, and the subscriber stayed open and got the later ones.
With no fault at all, the same happened on every other gateway if the `CONFIG SET` was in a transaction, as redis-py's `pipeline()` sends it. A gateway that had just started did so too, which the manual admitted.

**Cause.** The gateway that changed the setting waited for the cards that it saw beating, and took those for all. The others trusted their copy for ever. `EXEC` did not wait at all.

**Fix.** A copy is trusted for 0.6 s from a beat that has shown every card, and a change is answered only when that has run out. After a start or a gap, writes and `CONFIG` wait for such a beat, for at most a quarter of their time.
If they go on without it, and the setting turns out to have changed, the subscribers that may want a keyspace event are closed. [The options](../keyspace-events.md#the-setting) are in the design's entry.
`EXEC` waits as the plain command does. It runs `CONFIG` after its writes, so a write that is queued behind the setting is refused. The other settings of the pool are the users and the functions. A transaction refuses a change of those, or waits for it.

**What that broke.** An independent test restarted a gateway in order, with a short timeout or distant boxes, and wrote at once. That closed every subscriber of the pool, also those of plain channels.
The quarter ran while the gateway was still connecting, and the loss counted as a message, which closes all on a new link. Now the wait for the connection comes first, for up to half of the time, and losses of events have a count of their own.

**What is left.** Between such a write and its gateway's return, subscribers still get the messages of other gateways. If it never returns, they are not closed. Nobody else knows of that write.

**Cost.** `CONFIG SET notify-keyspace-events` takes six beats, nearly a second. After a start or a gap, a gateway's first writes wait for one to three beats, in every pool. One that loses most of the panel holds its writes up once, for a quarter of the timeout. A turn reads one more word.

**Tests.** Those in `crates/sim/src/gateway/event_setting.rs`, and `the_first_write_of_a_new_gateway_has_its_event` on real processes.
