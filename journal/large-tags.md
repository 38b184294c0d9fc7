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
- **A flag is for ever.** To remove it, one would have to know that no outlying key is left, and stop those who are about to make one. It takes under 200 bytes.
- **Servers remember which keys were staying.** That set only shrinks, so an old copy costs a call in vain and nothing else. A restore breaks that, so each use is tied to its timeline.
- **Versions** count by bucket, and the key's own bucket may be behind its tag's. At first callers saw an outlying key's versions with one high bit set, which no later floor could pass. So they fell after a
  restore or an import. We had thought that a leap costs each new key a second write. It does not: an entry has its version in full, so one state takes the version from the tag's seq and names that seq as its leap, as a
  child of a split does. The next write of that bucket reads the record. Ranks keep the bit, so that a watermark of the tag's bucket covers no read of the other.
  A fixed offset does not work: it must be above every seq of the tag's bucket, and below what a floor gains in a second.
  After a restore that undoes the overflow, all writes of the key's own bucket count as lost, for [the limit on the floor](versions-across-a-restore.md#the-floor).
- **A summary must call a flag a neighbour.** Otherwise a bucket that has only the flag tells a get from its slot alone that the key is absent.
- **A salvage can lose a flag,** and with it the way to keys whose buckets are sound. At first the command walked the partition afterwards, and flagged again. Until then, or for good if it was
  interrupted, those keys read as absent. And if a tag had no outlying key just then, a server that remembered the flag went on writing where no other looked.
  So the mender begins a new timeline, walks the partition, and puts the flags in the very state that it salvages ([`outliers.rs`](../crates/mender/src/outliers.rs)). Other requests to it wait for that walk.
  One flag for all tags of the bucket would need no walk. It would slow them for good, a split would have to copy it, and a former value that survives would still hide the present one.
  A child that is lost amid a split may still get such a value back from its parent, as it may any deleted key.
