# Bug: `status` and `import` believed a dead meta's figure for room

**Found by** an independent test of the operator's tools.

**How it showed.** With meta down, `status` showed 54 MiB as writable where 17 were. An import passed its check, overwrote 4,200 keys, and ran out of room.

**Cause.** Meta's figure counts garbage that it is about to collect, and stays on the box when meta dies.

**Fix.** Where that figure exceeds the free list, `status` waits for meta's next beat. If none comes within the second after which a rival would take over, the free list is all the room.

**Cost.** By computation up to 0.25 s for such a `status` while meta runs, and 1 s while it does not.

**Test.** `status_sees_room_go_while_meta_is_down`.
