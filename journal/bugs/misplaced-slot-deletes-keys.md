# A misplaced sector deleted keys from all three boxes

**How it showed.** One sector of slots on one box got the bytes of its neighbour. Gets said "absent", and the scrub copied that to the other boxes.

**Cause.** An empty bucket is folded into its head, whose hash covered only its rank. So it was valid in any slot, and won wherever its rank was higher.

**Fix.** The hash covers the bucket. It has only 12 bits, so the index is added to it: within a group of 4,096 slots no two accept the same word.
The three words beside a folded head name its bucket under a checksum of 50 bits, and a slot whose words name another is damaged. New slots are bound in the same way.

**Tests.** `the_slot_of_another_bucket_counts_as_damage` and `the_head_of_another_bucket_counts_as_damage` in the simulator, and `places.rs` in `layout`.

**Cost.** A change of format. A hash for each empty slot that a sweep or the scrub reads.

**Not taken.** To demand those three words: a power loss may keep the head without them, on every box at once. So a head that is misplaced *alone*, and far from its own slot, still passes once in 4,096 times.
`a_folded_head_alone_is_sound_in_no_other_bucket` shows that, and is expected to fail. Those are the very bytes that a delete leaves if the power fails amid its swap, so no rule for this format can refuse one and keep the other.
It takes a medium that misplaces 8 bytes, and not a sector. A new format could mix the bucket into the head's 14 bits of check as well.

**Not built.** A step could doubt such a head if the other two replicas could not have led to its rank. That misses a head whose rank is just the next one, and any while a box is out.
It would also undo a true delete whose words a lost race has spoiled, if the primary has forgotten it.
