# An `init` that was killed amid its labels passed for done

**Found by** an independent test of `--unless-formatted`.

**How it showed.** The next `init --unless-formatted` said that the pool was formatted, and a plain `init` that it held data. With most labels missing no mender could be elected.

**Cause.** One box with a label counted as a formatted pool.

**Fix.** `init` first finishes such a pool. If all labels have the first map and no box is open, each box that lacks one and still has the very nameplate that `init` wrote gets it. Nameplates are written only once all boxes are formatted.

**Rejected.** Formatting again: a pool that has served without a mender, and lost labels, looks the same. Writing a label destroys nothing.

**Cost.** One more look at each box. `up` still refuses such a directory, and says why.

**Test.** `init_finishes_one_that_was_killed_amid_its_labels`.
