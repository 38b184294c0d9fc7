# A gateway evicted the same connections for ever, and served nobody

**How it showed.** `large_values_are_fetched_a_few_at_a_time` and its twins took over 100 s, with a gateway that used a whole core. In one run the profile was nine tenths `Budget::evict_largest` for 20 s, in which four values were fetched.

**Cause.** An evicted connection must hold less than it had declared, or be closed. One that had nothing else to spare dropped the 16 KiB into which it reads ahead, or only its claim to them, and that counted.
It then declared them again at once, which exceeded the budget, and was evicted again. Whenever the others looked, the budget was exceeded. So one client that read no replies could stop its whole thread.

**Fix.** What a connection holds after an eviction is counted with its next read.

**Cost.** A connection whose reply has been begun is closed at its first eviction.

**Test.** `a_hoarder_that_has_nothing_to_give_back_is_not_evicted_again_and_again`. Without the fix, a `PING` there has no answer after 90 s.

**What is left.** Those tests still fetch over 4 GB for replies that are then dropped. Each eviction looks at all of its thread's connections.
