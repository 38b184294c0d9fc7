# `check` cut its list of kept keys without saying so

**How it showed.** By reading. `check` lists the keys of a box that is kept for its lost writes, and `drop-copy` then gives that last copy up. The list ended after
10,000 keys and looked whole.

**Cause.** The bound on the report's size was silent.

**Fix.** A list that is cut puts a line at the head of the problems, which says to copy the box's file first. It costs nothing.

**Test.** `check_says_when_it_lists_only_some_of_the_kept_keys`, with a bound of 0 and of 1. A script with 11,000 keys was tried first, and was far too slow in the simulator.
