# A long ZRANGE had CORRUPT in place of sound members

**Found by** an independent test of collections, with no fault. A transaction that read a range and removed it lost 606 of 2,000 members unseen.

**Cause.** A reply of over 1,024 elements is made page by page, from nodes that its command has kept. The caller said whether values are needed, and said no. But the rest of a long member is a value.
A page that failed was then filled with errors, after the commit.

**Fix.** The collection's type decides, and only a hash can do without values. A transaction that writes makes each page once before it commits, and fails whole if one fails.
A page that fails in a plain read ends the connection, since the reply's length has been sent.

**Cost.** Such a transaction goes through its long replies twice, the first time without a pause. A range of a sorted set keeps its long members' nodes.

**What is left.** A client that has written, and takes no replies for a minute while memory is short, still gets `UNKNOWN` for the large items of a reply that has begun. To close it would make it send its writes again.

**Tests.** `a_long_reply_has_each_element_however_long_that_is` for all types, and `a_page_that_cannot_be_made_ends_the_output_and_puts_no_error_among_the_items`.
