# The name of a new pool's directory was not synced

**Found by** an independent test of what the store assumes of its host. A trace showed the missing call; no loss was shown.

**Cause.** `up` synced its files and their directory, but not that directory's name in its parent. A power cut could take the whole pool. `init` did the same with the directories of the pool file and the certificates.

**Fix.** All use `fabric::create_directory`, which syncs the parent of each directory that it makes.

**Test.** `the_names_of_new_directories_are_synced`, under `strace`.

**Cost.** One sync for each new directory.
