# Bug: a poster whose post was void could not learn that

**Found by** `no_increment_starves_beside_a_combiner`, on 3 of 24 seeds, once posters had ceased to race after a third of their time. No release had it.

**Cause.** A poster whose reply is overdue only needs to read a committed state. But in a small pool its batch also took the others' letters, and so had to win a race before any of its calls was answered.
It stood back for the sign each time, for 175 ms in one trace, and its write then had too little time left.

**Fix.** A batch with such a call reads no letters. The test passes on 48 seeds.

**Cost.** None that we measured.
