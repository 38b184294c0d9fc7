# An empty disk was kept for a write that it never had

**How it showed.** Once, `majorities_are_lost` did not heal. All boxes had lost power, two were believed, and the third came back with an empty disk. The mender reported one bucket of lost writes on it, and kept it.

**Cause.** Where a head is damaged, the summary beside it still leaves a trace of the rank. Only the 14 bits of that head's check vouch for it, and 15 of 300,000 slots of zeros passed.
If such a rank is of a generation before the belief, the comparison takes it for a lost write. The pool's id decides which slots pass, so a small pool meets this now and then, and a large one always.
The disk of that run was gone, so this is inferred: nothing else on a disk of zeros makes just one bucket count.

**Fix.** Three equal words are no summary. That covers wiped and freed slots, wherever traces are read. Test: `a_slot_that_is_wiped_or_freed_leaves_no_trace`. It costs nothing.

**Open.** Noise still passes, in one slot of some 43,000 (`noise_leaves_no_trace`, expected to fail). A longer check would need another format. To ignore traces would hide the writes behind a wiped head.

A step does ignore a trace from a generation after its map's (`Answer::without_noise`), as nearly all such noise is. By computation that leaves one slot in 40 million for each generation that the partition has had, up to one in 160,000.
`noise_in_a_slot_shows_a_step_no_later_state` fails without it. `recover-map`, and the search of an array that a move has left, cannot go by the map, and still take any trace.
