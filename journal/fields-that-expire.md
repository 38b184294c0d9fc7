# Fields that expire

**Problem.** A cart's items lapse one by one (`HEXPIRE`). A key's deadline is in its entry, where every reader and the reaper see it. A field's is inside a value, which only a command on that hash decodes.

**Chosen:** [two more indexes](../crates/types/src/hash/deadlines.rs) in the hash's tree, by field and by deadline. All of this was argued, and nothing measured.

- **Whoever finds a field past its deadline writes,** as with a key. Otherwise a gateway whose clock is behind could show it again.
- **The header has a time up to which all have lapsed.** A hundred thousand fields may share one deadline, and one step may change 1 MiB. To remove them first would make a read fail for good. So a call notes the time, counts the lapsed
  by one rank, and leaves them to a sweep. Until the rest are gone, reads filter by deadline.
- **The key borrows the deadline of its last field,** if all have one. So an abandoned cart is reaped, and `EXISTS` and `SCAN` are right, with no code in the mender. The header keeps the borrowed deadline beside the key's own.
  If the entry has any other, somebody has set that, and it is the key's own. We took that to mean that the library's `expire` need know nothing of hashes, [which was wrong](bugs/the-librarys-expire-is-lost-on-a-hash.md).
- **Every command on such a hash rests on the time,** and so a write takes a guard. A key's deadline needs that only in some cases, which took several bugs to find ([time-to-live.md](time-to-live.md)).
  The same analysis could spare most writes here, and has not been made.

## One mechanism for keys and fields

At first each command on a hash lapsed the fields itself, as a change of its own draft. So whatever undid or refused a command's changes did the same to the lapse, and whatever looked at a key without running such a command
missed it. That made [four bugs](bugs/fields-expire-by-a-second-mechanism.md). Now `Update::lapse_fields` does it on the update, as no change of the call's own. The choices, all argued and not timed:

| question | chosen | not chosen, and why |
|---|---|---|
| When? | When a draft first takes the collection or its witness from the update. | For all keys as the draft begins: a `DEL` would then need the hash's nodes, and could not delete a damaged one. |
| What is stored? | The header alone, which keeps its size, so the readers' reserve may pay. | 256 removals with it, as before: they take room that lasts, and a full pool refused the read. |
| In a transaction? | The first run that finds a lapse is void, and each hash stores its own. Later runs stage theirs. | Always to stage it: a full pool refuses that. Never to stage it: fields that lapse every millisecond would void every run. |
| Who removes them? | A sweep in the background, whose writes keep the hash's witness. | Later commands, as before: each removal failed a `WATCH`, 1,200 times over after 300,000 fields. |
| How is a hash listed meanwhile? | With up to 256 lapsed, from a private copy of the root without them. With more, ranks find the fields without a deadline by halving, and the index by deadline gives the others. | To wait for the sweep: it may take longer than a call, and never ends in a full pool. To read all and filter, as before: the lapsed fields counted against the command's limit. |
