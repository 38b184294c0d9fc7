# The journal

Each entry records one decision: the problem, the options with their figures, the wrong guesses, and the choice. An entry is of its day, and keeps that day's words and figures.
[The design pages](../ARCHITECTURE.md) say how things are now. [bugs/](bugs) has an entry for each bug, named after what went wrong.

## Agreement

- [The design family, and why we left Clover's chains](design-family.md)
- [The layout: a hint beside each head](layout.md)
- [A bucket behind a register](register.md)
- [The order of verbs](order-of-verbs.md)
- [Commit notes of three words, kept twice](commit-notes.md)
- [One flipped bit is undone in place](flipped-bits.md)
- [Successive scripts on a key get different microseconds](rising-time.md)
- [A time to live takes no guard](time-to-live.md)
- [Clocks that disagree](clocks.md)

## Recovery

- [Recovery that is safe by construction](recovery.md)
- [Who votes on the map](voters.md)
- [Mending by many hands](many-hands.md)
- [Copying and checking in bulk](copying-in-bulk.md)
- [A rejoin that reads only what has changed](rejoin-by-changes.md)
- [A rebuild cost writes, and a lost zone was not rebuilt](guests.md)
- [A replica that serves retires by a move to nowhere](retirements.md)
- [Two zones that are cut from each other](cut-zones.md)
- [What a salvage keeps](salvage.md)
- [After `recover-map`, keys wait for all three boxes](after-recover-map.md)
- [`check` reads by the library's rules](check-reads-by-the-librarys-rules.md)
- [Wrong answers that remain, and why](wrong-answers-that-remain.md)

## Old disks and restores

- [Witnesses: telling an old disk while the third box is out](witnesses.md)
- [Four seats for a box that is alone in its rack](four-seats.md)
- [A box's pass lasts for one step](a-pass-lasts-one-step.md)
- [Telling the pool of a restore](histories.md)
- [Versions and transactions across a restore](versions-across-a-restore.md)

## Space and the index

- [Holes or cleaning](holes-or-cleaning.md)
- [Values that change size](values-that-change-size.md)
- [When is an empty shelf "full"?](empty-shelf.md)
- [Three ways to lack room in a pool that is under 80% full](no-call-lacks-room.md)
- [Reaping expired keys](reaping.md)
- [An index that grows](growth.md)
- [A replica sheds only behind its own child](a-replica-sheds-only-behind-its-child.md)

## Transactions and hot keys

- [Transactions across tags](transactions.md)
- [Transactions on a hot key](folding.md)
- [Tags of any size](large-tags.md)
- [Taking turns at a hot bucket](taking-turns.md)
- [Posts: one server makes a contended bucket's writes](posts.md)
- [Writes of hot keys: keeping a crowd from racing](writes-of-hot-keys.md)
- [A pipeline's writes commit together](writes-that-commit-together.md)

## Collections and messages

- [The collections' tree](collections-tree.md)
- [Keeping a collection's nodes](collections-nodes.md)
- [Long members of a sorted set](long-members.md)
- [Fields that expire](fields-that-expire.md)
- [Streams](streams.md)
- [Blocking commands, pub/sub, and the links between gateways](links.md)
- [Keyspace events, and who announces an expiry](keyspace-events.md)

## The gateway and the library

- [How much of a pipeline may run at once](pipelines.md)
- [Which clients may wait for a long pipeline](patience.md)
- [When a connection may be ended, and how Celery outlasts an outage](when-loading-is-safe.md)
- [No write leaves for a client that has given up](given-up-writes.md)
- [A command that changes nothing makes a given-up write lose](superseding.md)
- [A gateway's limits on memory, strangers and lateness](gateway-limits.md)
- [Scripts that stall nobody](scripts.md)
- [Functions, and caches in clients](functions-and-tracking.md)
- [Users, and how a change reaches every gateway](users.md)
- [Databases in one space of keys](databases.md)
- [What came after Redis 7.2](newer-commands.md)
- [Homes inside a gateway](homes.md)
- [Homes between gateways](cluster.md)
- [Two gateways become one](joining-the-gateways.md)
- [The library's public API](library-api.md)
- [Several threads behind one client](client-threads.md)

## Speed

- [Where the main job's time went](main-job.md)
- [Calls without a step](calls-without-a-step.md)
- [The cost of a call, outside the agreement](cost-of-a-call.md)
- [Gets in a crowd](gets-in-a-crowd.md)
- [Frames in rounds](frames-in-rounds.md)
- [Batching when boxes multiply](scale-window.md)
- [Calls beside a dead or late box](late-boxes.md)
- [What a call costs beside a dead box, and why a cluster's rate halved](calls-beside-a-dead-box.md)
- [What pairs and posts cost a healthy pool](what-pairs-and-posts-cost.md)
- [Gets through a gateway](gets-through-a-gateway.md)
- [What bounds a gateway](what-bounds-a-gateway.md)
- [Turns that overlap](turns-that-overlap.md)
- [Which commands are furthest from Valkey](families-of-commands.md)
- [Reading values in the server's own rack](reading-by-rack.md)
- [A pool on a disk](disk.md)
- [What an idle pool costs](idle.md)
- [Which mechanisms pay for themselves](mechanisms-that-pay.md)
- [Where the time goes, with 400 servers and 24 boxes](where-the-time-goes.md)
- [Four hundred servers, with posts](four-hundred-servers.md)
- [The sale at full size](the-sale-at-full-size.md)
- [Measuring 400 servers on one machine](measuring.md)

## Boxes and their links

- [How a box keeps unflushed writes](unflushed-writes.md)
- [How a link proves whom it reached](link-authentication.md)
- [A transport for RDMA cards](rdma.md)

## Moving data

- [An export is the pool at one instant](exports.md)
- [A backup is the difference between two cuts](differences-between-cuts.md)
- [A mirror sends commands, under a mark](mirror.md)
- [Following Redis, and its snapshots](following-redis.md)
- [`follow` trusted too much](follow-trusts-less.md)
- [A command exits with 0 only by a check of its result](tools-check-their-results.md)
- [Moving in from a cluster, over TLS, and without PSYNC](moving-in-from-anywhere.md)
- [Upgrading by copying keys](upgrade.md)
- [Reading format 6 for an upgrade](reading-format-6.md)
- [No run of an upgrade builds on another](no-upgrade-builds-on-another.md)

## Testing

- [The last long runs](last-runs.md)
- [Runs of CI](runs-of-ci.md)
- [Failures that nobody has traced](untraced-failures.md)
- [A model that does not follow its steps](model.md)
- [Dice for each link, node and fault](dice.md)
- [A search that finds what a million seeds missed](stronger-search.md)
- [The audit of activations](audit-of-activations.md)
- [What the audit may demand after damage](audit-of-damage.md)
- [Excuses of the search, made as narrow as their causes](tighter-excuses.md)
- [Tests, audits and promises that had given way](checks-that-gave-way.md)
- [Checks that were put back](checks-put-back.md)
- [Ceilings for the racing writes that still fail](ceilings-for-racing-writes.md)
- [Planted bugs that were missed](planted-bugs-that-were-missed.md)
- [Fault runs, and the cores that they need](fault-runs-and-cores.md)
- [Build time](build-time.md)

## Runs of earlier code

- [Earlier benchmarks](earlier-benchmarks.md)
- [Earlier runs at scale](earlier-scale.md)
- [What the fixes since a151d91d cost: earlier runs](what-the-fixes-of-format-6-cost.md)
- [What the fixes of lost writes and wrong answers cost](what-the-fixes-of-lost-writes-cost.md)
- [Two billion keys](two-billion-keys.md)
- [What earlier test runs showed](earlier-test-runs.md)
- [What the search found in format 3](search-on-format-3.md)
- [What a million seeds found in format 4](a-million-seeds-on-format-4.md)
- [Three seeds that failed at `2e3d8329`](three-failed-seeds.md)

## Superseded

| entry | its successor |
|---|---|
| [One job for rejoin, rebuild, move, recovery and repair](first-recovery.md) | [Recovery that is safe by construction](recovery.md) |
| [The bugs of the first design](bugs-of-the-first-design.md) | [Recovery that is safe by construction](recovery.md) |
| [300 servers on one counter](hot-counters.md) | [Posts: one server makes a contended bucket's writes](posts.md) |
| [Three atomics for a put](fewer-atomics.md) | [A late copy hid the last evidence of a write](bugs/late-copy-hides-a-write.md) |
| [Two reads or three](two-reads-or-three.md) | [A slot that went back on one box gave stale answers, or blocked its key](bugs/slot-that-goes-back.md) |
| [Two exchanges for a cold get](signposts.md) | [Commit notes of three words, kept twice](commit-notes.md) |
| [A full pool, and a full bucket](full-pool.md) | [Values that change size](values-that-change-size.md) |
| [Long jobs in bulk](long-jobs.md) | [Copying and checking in bulk](copying-in-bulk.md) |
