# A byte order mark became part of a password

**Found by** an independent test that tried other stores' bugs on this one.

**How it showed.** With a password file that an editor had begun with a byte order mark, every client got `WRONGPASS`. An empty file with a mark was accepted, and those three bytes let anybody in.

**Cause.** The gateway and the mender each trimmed only the line's end.

**Fix.** Both use `fabric::password_in`, also for a password from the environment.

**Test.** `a_byte_order_mark_is_no_part_of_a_password`.

**Cost.** None.
