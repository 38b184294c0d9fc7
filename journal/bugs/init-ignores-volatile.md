# `init --volatile` was ignored

**How it showed.** A review of `--help` ran it where the pool file existed. It succeeded, and the file stayed as it was.

**Cause.** The flag was missing among those that are compared with an existing file.

**Fix.** It is refused, with the line to add. To rewrite the file would change only one of its copies.

**Test.** `init_refuses_a_volatile_that_it_would_not_write`.
