# Dice for each link, node and fault

**Problem.** One stream of dice drew the recipe, each frame's delay, each node's random numbers and the faults. One frame more changed
every later draw, so any change of the product gave each test other luck, and a seed that had shown a bug had other faults afterwards.

**Chosen.** `World::dice_of(name)` gives dice that depend only on the seed and the name. Each direction of a link, each node, each box and each part of the recipe has its own.
Each turn of a storm, and each instant of the scheduler, begins a round that does not depend on the draws before it.
A frame more still moves the later frames of its own link, and so whatever races with them. So a test must still pass with any luck, and `DICE=N` gives it other luck on the same pools.

**What other luck showed.** 558 tests ran once on new pools with new luck, and the scripts among them once more with `DICE=1`. Those of old disks, notches, disks and evidence were left out.

| test | cause | remedy |
|---|---|---|
| `a_crowd_reads_a_key_that_a_dead_writer_has_guarded…` | One of its ten servers did not connect. Some pools have only eight leases, which is the likely reason. | It asks for 16. |
| `no_increment_is_refused_when_its_combiner_comes_back_late`, an expected failure | In two runs of five, no freeze led to a refusal. | It also freezes combiners just after their claim. |
| `a_full_pool_with_the_smallest_boxes…`, an expected failure | The delete may go well, or be refused. In two runs of four it was done, and not tidied up within 60 s. | It takes up to eight pools, and expects either failure. |
| `no_write_starves_among_busy_servers…` | One update of 197 was refused after 116 round trips. On three other seeds the longest wait was 81 to 89. | Open. The fault is the system's, and the test is unchanged. The crowd's servers still shared their dice then. With their own it passes, by luck. |

**With witnesses,** all 712 tests ran on the new dice, and three failed.

| test | cause | remedy |
|---|---|---|
| `a_post_leaves_its_combiner_time…` | 2.1 to 2.2% of calls fail, with either dice, against a limit of 2.5%. Groups of eight seeds gave 0.5 to 3.2%. | 512 seeds. |
| `a_full_pool_with_the_smallest_boxes…` | The refusal may also be `Full`. | It counts as a lack of room, and must have left the key. |
| `a_write_that_was_read_after_a_vetoed_move…` | After the mender's pause, two boxes have two members each among their three witnesses, so no veto can be secured without those. With one stream, seed 34 fails with the same message. | Open. |

**Why an update starved,** on 3 seeds of 24. A server whose puts are absorbed loses no race. After 32 round trips it stopped looking for claims, and swapped in front of the claimant.
It looks for 1,024 more, and none of 40 seeds has a refusal. The longest wait is still 103 round trips, of about 114.
A wrong guess was that young claims overwrite old ones: making them by CAS changed nothing. Counting absorption as rivalry helped a little less.
