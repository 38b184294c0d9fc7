# `sudo ppool add-box` locked the nodes out of the pool file

**How it showed.** The file then belonged to root, and every node failed at its next start.

**Cause.** It is replaced by a new file, which had the caller as its owner and mode 0600. A link was replaced too, and its target left as it was.

**Fix.** The new file gets the owner, group and mode of the old, or the command fails. Links are followed.

**Test.** `a_pool_file_that_is_saved_again_keeps_its_readers_and_its_link`.

**Cost.** None. An access control list is not carried over.
