# A late copy hid the last evidence of a write

**How it showed.** A copy lost its CAS of the head, but had [written its summary](../fewer-atomics.md) over that of a later state. Once that record was damaged, and another box came back on an old disk, a get was stale.

**Fix.** Summaries are set by CAS again. That alone was not enough: a word that the winner leaves as it was, such as the key, can still be changed by the loser. So the words are stored with the head XORed in, and every swap changes all three.
Two swaps that land at the same moment can still win some words each. A copy that sees that mends its follower's summary, and the scrub mends any other.
The audit now judges the summaries of servers too, and takes any plain write in a slot for the destruction of its array.

**Tests.** `a_losers_summary_does_not_hide_a_later_state`, `a_copy_that_loses_leaves_its_followers_slots_alone` and `a_copy_that_wins_only_some_words_mends_its_followers_summary`.

**Cost.** A change of format. A put takes 12 atomics and not 3. Over TCP no difference in speed had been found. By the figures of that page, cards would take a quarter of the puts.
