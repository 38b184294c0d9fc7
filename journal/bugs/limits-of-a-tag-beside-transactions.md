# A tag passed its limits, and writes within them were refused

**How it showed.** With no fault, in four ways. A write took the room that a pending delete would have made, the delete was aborted, and the tag had 257 keys. A `SET` after an acknowledged `DEL`
was refused as a 257th key. So was a transaction's key in a tag whose keys had all expired. And an `MSET` of a whole tag and one other key found no room for its intents.

**Cause.** The check guessed how other transactions would end. Expired keys were not dropped while the bucket had any intent. A record had 1,024 entries, and a full tag with its successor needs 1,312.

**Fix.** [`limits.rs`](../../crates/client/src/update/limits.rs) works out the least and the most that each key may take. A write that fits the most is accepted, and one that passes the least is refused.
Any other waits for the bucket's transactions to end, and runs again. Expired keys go unless they have an intent of their own. Values still have 1,024 entries, and a record has at least 1,748.

**Tests.** `a_delete_across_tags_makes_room_once_it_has_committed_and_no_sooner`, `expired_keys_take_no_room_from_a_transaction`, `all_values_of_a_full_tag_change_together_with_another_tag`.

**Cost.** Format: a record may have more entries. A write at a limit may wait for a transaction on other keys.

The last two tests have been seen to fail with their fix taken out: with no expiry beside an intent, and with records of 1,024 entries.
