# The journal

Each entry has one decision or bug: the problem, what was tried, the figures, and what failed. An entry speaks of the code of its time.
Many describe an agreement with a primary, which [rounds](rounds.md) replaced, or stamps, which [witnesses](witnesses.md) replaced. [The design](../ARCHITECTURE.md) says how things are.

## Agreement

- [The design family, and why we left Clover's chains](design-family.md)
- [Rounds: agreement without a primary](rounds.md)
- [A bucket behind a register](register.md)
- [A write beside a lost box](pairs.md)
- [The layout: a hint beside each head](layout.md)
- [The order of verbs](order-of-verbs.md)
- [Three atomics for a put](fewer-atomics.md)
- [Two reads or three](two-reads-or-three.md)
- [How a box keeps unflushed writes](unflushed-writes.md)
- [A time to live takes no guard](time-to-live.md)
- [Clocks that disagree](clocks.md)

## Recovery

- [Recovery that is safe by construction](recovery.md)
- [One job for rejoin, rebuild, move, recovery and repair](first-recovery.md)
- [Witnesses: telling an old disk while the third box is out](witnesses.md)
- [Who votes on the map](voters.md)
- [Mending by many hands](many-hands.md)
- [A rejoin that reads only what has changed](rejoin-by-changes.md)
- [One flipped bit is undone in place](flipped-bits.md)
- [What a salvage keeps](salvage.md)
- [Versions and transactions across a restore](versions-across-a-restore.md)
- [The wrong answers that are left below the gateway](wrong-answers-that-are-left.md)

## Space

- [Holes or cleaning](holes-or-cleaning.md)
- [Values that change size](values-that-change-size.md)
- [When is an empty shelf "full"?](empty-shelf.md)
- [A full pool, and a full bucket](full-pool.md)
- [An index that grows](growth.md)
- [Reaping expired keys](reaping.md)

## Transactions and types

- [Transactions across tags](transactions.md)
- [Transactions on a hot key](folding.md)
- [Tags of any size](large-tags.md)
- [The collections' tree](collections-tree.md)
- [Keeping a collection's nodes](collections-nodes.md)
- [Streams](streams.md)
- [Fields that expire](fields-that-expire.md)
- [Scripts that stall nobody](scripts.md)
- [The library's public API](library-api.md)

## Gateways

- [Homes inside a gateway](homes.md)
- [Homes between gateways](cluster.md)
- [How much of a pipeline may run at once](pipelines.md)
- [A gateway's limits on memory, strangers and lateness](gateway-limits.md)
- [Blocking commands, pub/sub, and the links between gateways](links.md)
- [Keyspace events, and who announces an expiry](keyspace-events.md)

## Operations

- [An export is the pool at one instant](exports.md)
- [Long jobs in bulk](long-jobs.md)
- [Following Redis, and its snapshots](following-redis.md)
- [Upgrading by copying keys](upgrade.md)
- [How a link proves whom it reached](link-authentication.md)
- [A transport for RDMA cards](rdma.md)
- [A pool on a disk](disk.md)
- [What an idle pool costs](idle.md)

## Speed

- [Where the main job's time went](main-job.md)
- [Measuring 400 servers on one machine](measuring.md)
- [The writes' tail, and the cost of a call](flat-paths.md)
- [Which mechanisms pay for themselves](mechanisms-that-pay.md)
- [Two exchanges for a cold get](signposts.md)
- [300 servers on one counter](hot-counters.md)
- [Taking turns at a hot bucket](taking-turns.md)
- [Batching when boxes multiply](scale-window.md)
- [Two billion keys, and 400 servers](two-billion-keys.md)
- [Earlier benchmarks](earlier-benchmarks.md)
- [Earlier runs at scale](earlier-runs-at-scale.md)

## Testing

- [A model that does not follow its steps](model.md)
- [Dice for each link, node and fault](dice.md)
- [A search that finds what a million seeds missed](stronger-search.md)
- [What the search found in format 3](search-on-format-3.md)
- [What a million seeds found in format 4](a-million-seeds-on-format-4.md)
- [Excuses of the search, made as narrow as their causes](tighter-excuses.md)
- [What the audit may demand after damage](audit-of-damage.md)
- [Planted bugs that were missed](planted-bugs-that-were-missed.md)
- [Build time](build-time.md)
- [Fault runs, and the cores that they need](fault-runs-and-cores.md)
- [What earlier test runs showed](earlier-test-runs.md)

## Bugs

- [One pause shut a busy key for good](bug-a-backlog-shuts-a-key.md)
- [A long pipeline started after its client had left](bug-a-close-waits-behind-a-full-socket.md)
- [An increment is refused when its combiner comes back late](bug-a-combiner-comes-back-late.md)
- [A cluster gateway that was cut off from the boxes kept its hash slots](bug-a-cut-off-gateway-keeps-its-slots.md)
- [A dropped `Client` dropped writes that it said it kept](bug-a-dropped-client-drops-writes.md)
- [A put beside a full box and a slow one was told `Unavailable`](bug-a-full-box-beside-a-slow-one-is-called-unavailable.md)
- [A full pool refused deletes, after one large `DEL` for good](bug-a-full-pool-refuses-deletes.md)
- [A transaction in a full pool was told UNAVAILABLE](bug-a-full-pool-says-unavailable.md)
- [A writer stood back for the reader that was waiting for it](bug-a-guard-stands-back-for-its-reader.md)
- [A get's cost grew with the writers of its key](bug-a-hot-get-costs-more.md)
- [A gateway with several threads answered overload with `UNKNOWN`](bug-a-late-home-leaves-writes-unknown.md)
- [A long pipeline was applied eleven times](bug-a-long-pipeline-is-sent-again.md)
- [A meta that outlived a restore never swept the boxes that had left since](bug-a-meta-outlives-a-restore.md)
- [A moving key was refused beside two sound replicas](bug-a-move-costs-a-vote.md)
- [The end of a move freed the last sound copy of a write](bug-a-move-frees-the-last-copy.md)
- [Under a standing partial partition, writes of a shared key ended unknown](bug-a-partial-partition-leaves-writes-unknown.md)
- [A planned stop left other servers' increments unknown](bug-a-planned-stop-leaves-increments-unknown.md)
- [A revoked lease hid a write](bug-a-revoked-lease-hides-a-write.md)
- [A write that came with the password started long after its client had left](bug-a-write-behind-the-password-starts-late.md)
- [A write that waited lost its time to live](bug-a-write-that-waits-loses-its-time-to-live.md)
- [An interrupted `add-box` could not be run again](bug-add-box-cannot-be-run-again.md)
- [An empty disk was kept for a write that it never had](bug-an-empty-disk-is-kept.md)
- [Some answers were not those of Redis](bug-answers-differ-from-redis.md)
- [A box woke on an old image without a restart](bug-box-wakes-on-an-old-image.md)
- [`check` cut its list of kept keys without saying so](bug-check-cuts-the-kept-keys.md)
- [`check` listed a damaged record of a kept box as a delete](bug-check-takes-damage-for-a-delete.md)
- [A client that asked every gateway got each key from each](bug-cluster-listings-repeat.md)
- [Commands destroyed files that they had not made](bug-commands-overwrite-files.md)
- [Two or three copies lay in one rack, and `status` said nothing](bug-copies-share-a-rack.md)
- [A transaction answered with an error from a state that never was](bug-error-from-a-state-that-never-was.md)
- [etcd refused, and nobody said why](bug-etcd-refuses-and-nobody-says-why.md)
- [A gateway evicted the same connections for ever, and served nobody](bug-evictions-go-round.md)
- [`EXEC` applied half of a transfer, where Redis would have applied all](bug-exec-goes-on-past-noscript.md)
- [Clients took a gateway past its bound on memory, in five ways](bug-gateway-passes-its-memory-bound.md)
- [Gets were refused while meta was down](bug-gets-refused-without-meta.md)
- [A hold that was made just after a suspend vanished](bug-hold-after-a-suspend-vanishes.md)
- [With no fault, writes of hot keys failed or ended unknown](bug-hot-keys-fail-with-no-fault.md)
- [Servers that hardly wrote held every segment of a small box](bug-idle-servers-hold-all-segments.md)
- [Imports crashed, or stopped halfway for good](bug-imports-stop-halfway.md)
- [The index did not grow for large tags](bug-index-ignores-a-full-bucket.md)
- [The index never grew again in an old pool, or after `recover-map`](bug-index-never-grows-again.md)
- [A key was refused for two boxes of another key (partly open)](bug-keys-refused-for-another-keys-boxes.md)
- [A large tag was never rebuilt over a slow link, and its calls failed while the index doubled](bug-large-tag-outlasts-a-step.md)
- [A late copy hid the last evidence of a write](bug-late-copy-hides-a-write.md)
- [A tag passed its limits, and writes within them were refused](bug-limits-of-a-tag-beside-transactions.md)
- [A record whose write was lost gave an old value](bug-lost-record-gives-an-old-value.md)
- [The bundled Lua lacks Redis's security fixes](bug-lua-lacks-security-fixes.md)
- [A box that had come back empty was never filled](bug-mender-sleeps-through-a-stir.md)
- [The mender got in the way of gets beside a box that lags for want of room](bug-mender-spends-a-full-boxs-reserves.md)
- [Two menders with different catalogs deposed each other for ever](bug-menders-depose-each-other.md)
- [A meta that outlived an `init` ignored new boxes](bug-meta-outlives-an-init.md)
- [A misplaced sector deleted keys from all three boxes](bug-misplaced-slot-deletes-keys.md)
- [A drain or a rebuild filled the other boxes to the brim](bug-moves-overfill-boxes.md)
- [The simulator counted noise as live bytes](bug-noise-counts-as-live-bytes.md)
- [Damage on one box crashed or stalled meta and the mender](bug-noise-crashes-and-stalls-meta.md)
- [An old disk was believed while a second box was out](bug-old-disk-is-believed.md)
- [One script or command kept a serving thread for minutes, or half a second](bug-one-command-keeps-a-thread.md)
- [After writes had done without a full box, the loss of another closed their keys](bug-one-lost-box-closes-keys.md)
- [The loss of one rack stopped every election](bug-one-rack-has-most-votes.md)
- [One wrong clock deleted all holds](bug-one-wrong-clock-deletes-holds.md)
- [Polling used up a CPU quota](bug-polling-uses-up-a-cpu-quota.md)
- [`sudo ppool add-box` locked the nodes out of the pool file](bug-pool-file-changes-owner.md)
- [A box that forgets amid a race could lose one of the racing writes](bug-primary-gives-a-rank-twice.md)
- [Readers spent all their time looking at a guard, and none lifted it](bug-readers-never-lift-a-guard.md)
- [`recover-map` lost the keys that a doubling had moved](bug-recover-map-forgets-a-doubling.md)
- [A pool filled its own disk, though its space was reserved](bug-reserved-space-is-not-reserved.md)
- [Two refusals that stay open](bug-room-that-stays-open.md)
- [Salvage lost more than it had to, and did not always say so](bug-salvage-loses-more-than-it-must.md)
- [Scripts stored other data than in Redis](bug-scripts-store-other-data.md)
- [A server that outlived a restore served values from before it](bug-server-outlives-a-restore.md)
- [Six seeds that were filed as false alarms](bug-six-alarms-of-the-search.md)
- [A slot that went back on one box gave stale answers, or blocked its key](bug-slot-that-goes-back.md)
- [A slow script took effect long after the time that it saw, or never](bug-slow-script-commits-in-the-past.md)
- [A slow third box kept all keys closed after a power loss](bug-slow-third-box-keeps-keys-closed.md)
- [A transaction on a small hash was refused as too large](bug-small-hash-outgrows-the-workspace.md)
- [`status` and `check` said more than they knew](bug-status-and-check-say-too-much.md)
- [Three tests fail on a busy machine](bug-three-tests-fail-on-a-busy-machine.md)
- [`TIME` tells a fast clock's time in a tie](bug-time-is-told-in-a-tie.md)
- [Overlapping transactions aborted each other until they failed](bug-transactions-abort-each-other.md)
- [`trust-disk` waited for a box that had left the pool](bug-trust-disk-waits-for-a-box-that-has-left.md)
- [`EXEC` succeeded though a watched key had come and gone](bug-watch-misses-a-key-that-came-and-went.md)
- [The bugs of the first design](bugs-of-the-first-design.md)
