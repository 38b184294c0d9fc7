# Bug: of two hot counters whose buckets share a board, one starved

**Found by** an independent test of the change that made a letter wait for room in its lane, before any release had it. Among 120 to 150 keys there was such a pair. One counter's increments took up to 1.9 s, and some were refused.

**Cause.** A server has one byte on each board, so its letters for the two buckets exclude each other. The end of a letter only woke the one that waited. Its own bucket's next letter took the byte again before that was polled.

**Fix.** Letters wait in a line. The oldest whose byte is free goes first, so a large letter is not passed by small ones either.

**Cost.** Two such buckets still get a letter in turn, and so half of the rate each.

**Test.** `two_hot_buckets_that_share_a_board_take_turns`.
