# An unreadable sector killed a box, again and again

**Found by** a review of what the code assumes of the kernel.

**Cause.** A box reads its region through a mapping, where an I/O error becomes SIGBUS. Catching up or the scrub met that page after each restart, and no repair could help, for a write loads its page first.

**Tried first.** Only a message. A box that overwrites what it cannot read might, on shared storage that is away for a moment, destroy all copies of sound data.

**Fix.** On a disk the box reads a byte of each page through the file before it touches the mapping. If that fails three more times, while the file's header can be read past the cache after each, the page is overwritten with noise.
From there on it is ordinary damage, and the box keeps no record of it. If the header fails too, or 256 pages have gone in one run, the box ends as before.

**Rejected.** Zeros: in the table of arrays they mean that an array is free. A handler for SIGBUS that mends the page: it costs nothing on the usual path, but puts all of this into a signal handler.

**Cost.** One system call for each page that a verb touches, on disks only. It was not measured. A sector of 512 bytes costs its whole page.

**What stays.** A poisoned line of persistent memory, or an unreadable header, still ends the box. So does a disk that fills under a file system which copies on write: a box that cannot flush must not answer, and to be out is all that it can do.

**Tests.** `bad_sectors::*`. A preloaded library gives EIO and SIGBUS for chosen pages. It has not run on a disk that really fails.
