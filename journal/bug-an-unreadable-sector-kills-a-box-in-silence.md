# An unreadable sector killed a box in silence

**How it showed.** A review of what the code assumes of the kernel. A box reads its region through a mapping, where an I/O error becomes SIGBUS. The box died without a word, and would again at each visit of that page.

**What was done.** It says what has happened and what to do, as it does after a failed sync. It still ends.

**What was not.** It could show the page as damaged and serve on. But a repair then writes the whole page, and a box cannot tell a bad sector from a disk that is away for a moment.
On storage that boxes share, that could destroy all copies of sound data. There was no failing disk to try it on, either.

**Test.** `a_box_that_cannot_read_a_page_says_what_to_do` gets the same signal by cutting the file short.
