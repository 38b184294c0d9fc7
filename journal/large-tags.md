# Tags of any size

**Problem.** All keys of a `{tag}` shared one bucket, whose header is rewritten at each write, and the 257th was refused. Redis Cluster makes its users tag by
event or by queue, so they failed at the 257th seat or job, and `import` refused their snapshots.

| option | for | against |
|---|---|---|
| Raise the limit | No mechanism. | A header has 56 bytes for each key, so a write to 100,000 seats would send 5 MB. |
| Let a tag choose only the hash slot, and give every key its own bucket | Less mechanism than before. | A cart of three keys takes a transaction, which is three times as slow as one swap. |
| Overflow into a hidden tree of names, whose root is in the tag's bucket | A script stays one swap at any size. | Gets, expiry, the reaper, scans, `WATCH`, export and `check` each need a second way to find a key. Collections would lie within a collection. All writes of a tag still meet in one bucket. |
| Overflow into buckets of their own (kept) | Below the library's calls these are ordinary keys, so expiry, splits, rebuilds and the export's cut need nothing. Writes of different seats do not race. | Several keys of a large tag change by a transaction. |

**The rule.** A write that would pass the limit leaves a flag in the tag's bucket instead, and is made again. A flagged bucket takes no new key of that tag.
So "flagged, and neither a value nor an intent here" can never become false again, and only after a committed state has shown that is the outlying name used.
No key is ever moved, and no write has to cover both places.

- **Moving the first 256 keys out** would make the rule simpler, but needs a job that anybody can finish, and changes versions with no write.
- **A flag is for ever.** To remove it, one would have to know that no outlying key is left, and stop those who are about to make one. It takes about 4 KiB.
- **Servers remember which keys were staying.** That set only shrinks, so an old copy costs a call in vain and nothing else. A restore breaks that, so each use is tied to its timeline.
- **A summary must call a flag a neighbour.** Otherwise a bucket that has only the flag tells a get from its slot alone that the key is absent.
- **A look also brings the bucket's stamp,** so that a key which has left is told no earlier time than it was there.
- **A scan may list a key twice** if it is deleted in the tag's bucket and made again in its own while the scan runs. Redis allows that too. A key that is present throughout never moves.

## Versions

Versions count by bucket, and a key's own bucket may be far behind its tag's. Yet a key that is deleted in the one and made again in the other must get a higher version.

| option | against |
|---|---|
| Show outlying versions with one high bit set | No later floor can pass that, so versions fell after a restore or an import. |
| Add a constant | It must be above every seq of the tag's bucket, and below what a floor gains in a second. |
| Let the seq of the key's bucket leap to the tag's | This was built first, for another agreement. The present one counts on a seq that rises by one: to tell twins, to judge commit notes, to absorb puts. Only a birth leaps, and no caller's write races with that. |
| Keep an offset in the header of the key's bucket | Every later put there must read the record, and the bucket never folds. A queue's jobs soon pass through all buckets of a partition, so other tags would pay. |
| Record in the flag by which seq each key had left, and add that **lift** to what callers see (kept) | The flag lists the keys that were staying. The first look that misses one must write. |

A server has to look at the flag before it uses an outlying name anyway, so all agree on the lift, and it costs at most one write for each of the 256. Nothing that is stored has it:
headers, splits, the janitor and other tags are as before. The witness of an absent key is lifted too, or a `WATCH` could meet the same number in both buckets.
Ranks keep a high bit, so that a watermark of the tag's bucket covers no read of the other.

After a restore that undoes the overflow, all writes of the key's own bucket count as lost, for [the limit on the floor](versions-across-a-restore.md#the-floor).

## Salvage

A salvage can lose a flag, and with it the way to keys whose buckets are sound. At first the command walked the partition afterwards, and flagged again. Until then, or for good if it was
interrupted, those keys read as absent. And if a tag had no outlying key just then, a server that remembered the flag went on writing where no other looked.

So the mender begins a new timeline, walks the partition, and puts the flags in the very state that it salvages ([`outliers.rs`](../crates/mender/src/repair/outliers.rs)). Other requests to it wait for that walk.
Such a flag is empty. The next look gives all keys a lift from the salvaged seq, so their versions rise with no write, like those of any salvaged key.

One flag for all tags of the bucket would need no walk. It would slow them for good, a split would have to copy it, and a former value that survives would still hide the present one.
A child that is lost amid a split may still get such a value back from its parent, as it may any deleted key.

## Forks

`trust-disk` and `salvage --lost` can give up a flag, a key's delete in the tag's bucket, or its lift, while a box that had missed those has the outlying key. Scans and exports then listed what gets missed.

| option | for | against |
|---|---|---|
| Tie each outlying name to a random id in the flag | It covers any loss, with no walk. | A key's former value can come back beside the same flag, so each departure needs an id. Scans, exports and the reaper must all ask the flag, and a salvage must guess the ids. |
| Read every record in a fork | No change of layout. | Each fork would stay closed for that long, even in a pool without a large tag. |
| Let summaries say where outlying keys are, and amend their tags' buckets in the fork (kept) | A fork reads all slots anyway, and shares the rest with a salvage. The keys are kept. | The partition stays closed while its outlying keys are read. |

- **The summary had no free bit.** It says "no subject" beside a subject instead. An entry shows that it is outlying by half of its fingerprint.
- **The two replicas are fenced and no quorum,** so the mender writes without agreement, and a crash between its two swaps leaves the higher state to win. The seq leaps as in a salvage, so no version falls.
- **A walk that fails now keeps the partition closed,** and is tried again. A tag's bucket that is damaged is quarantined instead, and waits for a salvage.

## Reunions

Three replicas were a quorum even if two were trusted. Such a partition served at once and never forked, so there was no moment at which to amend it.

| option | against |
|---|---|
| Amend it while it serves | A key reads as absent and then comes back, and the amendment drops a value that was written meanwhile. |
| Fork it | The replica that is given up may have the only copy of a write. |
| Servers refuse tagged keys until all three have caught up | Each kind of call needs the rule, and a full box would keep those keys closed. |
| The three are no quorum until the mender has made a fork's walk (kept) | After a restore or `recover-map`, such a partition stays closed for one read of its slots. |

The argument for a quorum of three had always assumed that at most one has forgotten, so the rule now says what the comment did. Catching up needs a quorum too, and so waits without a rule of its own.
