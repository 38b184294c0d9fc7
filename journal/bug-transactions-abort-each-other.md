# Overlapping transactions aborted each other until they failed

**How it showed.** With no fault. 24 `MSET`s of 500 keys took a fifth of the deadline one after another. Sent together, a third of them failed.

**Cause.** A transaction left the head of its server's line after a fixed time, in case it was waiting for boxes that those behind it do not need. Large ones always took that long.
So soon all ran at once, each had some intents, and they aborted each other.

**Fix.** It keeps its place for as long as its calls end, or it waits for a rival. It steps aside only when it has waited for a box all that time.

**Test.** `large_transactions_of_one_server_keep_their_line`.

**Cost.** Whoever is behind a large transaction waits for all of it.
