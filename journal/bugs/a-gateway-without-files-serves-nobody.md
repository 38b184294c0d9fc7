# Under a low limit on open files, a gateway closed every connection

**Found by** an independent test of the settings around a pool. With `ulimit -n 1024` and 16 threads it said that it served, and closed each connection without a word.

**Cause.** It keeps 67 files for each thread, so that clients cannot use up those for boxes. That left none, and it accepted a limit of no clients.

**Fix.** It ends at once, and says how many files it needs.

**Cost.** None: such a gateway never served.

**Test.** `a_gateway_that_may_open_too_few_files_for_any_client_says_so_and_ends`.
