# A write stands without its messages, and their subscribers stay open

**Found by** reading: the manual admitted it for a gateway that dies. The write that ends unknown was found while that was fixed.

**How it showed.** A seat is sold in a transaction that publishes the sale, or has a keyspace event. Its gateway dies just after the commit. The seat is sold, and a subscriber neither hears of it nor is closed, so its view stays wrong.
The same happened when the write ended `UNKNOWN` and had been applied.

**Cause.** Messages are sent after the commit, and only if that is known. A follower took a link that the other end had closed for harmless, since nothing unsent had been answered.

**Fix.** Before the first such write for each of a follower's channels and patterns, its source warns it on their link, and waits for the acknowledgement. The follower closes the subscribers of those topics if the source is gone without a farewell.
A gateway that is stopped says farewell once its clients have left. A write that ends unknown closes the subscribers that want its messages, on every gateway.

A flag on the card would have been simpler, but one death would then close the subscribers of all gateways, whatever they listen to. One warning for each link was built first, and still closed a subscriber of `expired` beside one of `set`, which the check of the promises forbids. A notice before each commit would close the fewest, and cost each write a round trip.

**What that broke.** An independent test found two faults in it.
A script that published to each user's channel was refused for as long as users kept joining, 8 times of 8: each run lacked the warning for somebody new, and was undone.
Now a write that is undone twice, or a slow script that is undone once, warns that follower of all its topics until it has committed. The warnings for single topics are still posted, and arrive before that blanket ends. If the link breaks under it, the follower takes all its topics for warned.
To ask only for the subscriptions from before the call would have been less code. But a client that subscribes and then reads could miss the write, and a script whose channels vary would still run again and again.
And a write waited for the last warning of every follower, so one that hung held up writes for the subscribers of others. Now it waits only for those that it lacks.

**What is left.** A subscriber may get other messages between the death and the moment when its gateway sees the link end. And a subscriber's machine that is paused with all its clocks may hand out later messages before it learns of a gap.
The cure for that is a read of the boxes before each batch of messages, which was not tried.

**Cost.** The kill of a gateway closes the subscribers of the topics that it has warned of, and the others on their gateways wait until its card is gone. A kill under a blanket closes all subscribers of that follower. The first write for each topic and link runs twice, or three times beside new subscribers, and waits for a round trip each time. If that follower hangs, it waits about a second, and a shorter timeout refuses it. Each write with messages copies their handles once, and matches them twice.

**Tests.** `the_death_of_a_gateway_whose_writes_have_messages_closes_their_subscribers`, `a_gateway_that_is_stopped_closes_nobody` and `a_slow_script_that_writes_and_publishes_commits_while_subscribers_keep_joining` on real processes, `a_write_that_ends_unknown_closes_those_who_want_its_events` in the simulator, and the mesh's own.
