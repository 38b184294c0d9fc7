# Fields that expire

**Problem.** A cart's items lapse one by one (`HEXPIRE`). A key's deadline is in its entry, where every reader and the reaper see it. A field's is inside a value, which only a command on that hash decodes.

**Chosen:** [two more indexes](../crates/types/src/hash/deadlines.rs) in the hash's tree, by field and by deadline. All of this was argued, and nothing measured.

- **Whoever finds a field past its deadline writes,** as with a key. Otherwise a gateway whose clock is behind could show it again.
- **The header has a time up to which all have lapsed.** A hundred thousand fields may share one deadline, and one step may change 1 MiB. To remove them first would make a read fail for good. So a call notes the time, counts the lapsed
  by one rank, and removes 256. Until the rest are gone, reads filter by deadline.
- **The key borrows the deadline of its last field,** if all have one. So an abandoned cart is reaped, and `EXISTS` and `SCAN` are right, with no code in the mender. The header keeps the borrowed deadline beside the key's own.
  If the entry has any other, somebody has set that, and it is the key's own. So the library's `expire` needs to know nothing of hashes.
- **Every command on such a hash rests on the time,** and so a write takes a guard. A key's deadline needs that only in some cases, which took several bugs to find ([time-to-live.md](time-to-live.md)).
  The same analysis could spare most writes here, and has not been made.
- **Left open:** a read-only script in the slow lane sees fields as lapsed, but cannot store that. For as long as clocks differ, another gateway may then show such a field once more.
