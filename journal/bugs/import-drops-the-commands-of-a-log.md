# `import` dropped the commands of an append-only file

**Found by** an independent test of the change that lets bytes follow a snapshot. It said "imported 2 keys", and the pool had stale values.

**Cause.** The append-only file of Redis 5 and 6 is a snapshot, followed by every later write.

**Fix.** A snapshot that says that it begins such a file may have nothing behind it.

**Test.** `the_commands_of_an_append_only_file_are_not_dropped`.
