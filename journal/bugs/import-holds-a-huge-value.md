# `import` held a snapshot's oversized value in memory

**Found by** a review of the limits on hostile input.

**Cause.** The parser hands over whole values, so their size was judged afterwards. A string may have 512 MiB, a hash any size, and compression hides a factor of 88.

**Fix.** The parser's filter is asked just before a value. It now looks ahead at the lengths, and has a value of over 8 MiB skipped unread. Smaller ones are judged exactly, as before.

**Cost.** A hash that is stored field by field passes through a buffer. A huge key is still read whole, as are the bytes after the end mark of a snapshot that no checksum fits.

**Test.** `huge_values_are_left_out_without_being_unpacked`.
