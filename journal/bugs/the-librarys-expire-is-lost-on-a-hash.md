# The library's `expire` was lost on a hash whose fields all had deadlines

**Who found it.** An independent test of the core.

**How it showed.** With no fault, 10 times in 10 each. All fields of a hash ended at one time, and the library gave the key that same deadline. Once the hash had a field without a deadline, the key never expired.
Or the library gave it a later one. After its last field had ended, the key was still there, empty, and `SET NX` was refused.

**Cause.** Such a hash is stored with the deadline of its last field, and keeps its own in its header. The gateway knew that. The library overwrote the stored one, so an equal one passed for borrowed, and after a later one nothing borrowed again.

**Fix.** `Update::expire` asks the hash what to store. The order that `Server::expire` sends has no root at hand, so it declines a collection that has a deadline, and an update follows, as for a delete.
An empty hash that an earlier release has left is deleted by the first command that looks into it.

**Cost.** The library's `expire` of a collection that has a deadline takes one more read.

**Test.** `a_hash_keeps_the_deadline_that_it_is_given_and_still_ends_with_its_last_field`.

**The fix broke bare trees.** The search failed on seeds 1601, 8675 and 9301: `expire` took a tree whose own header began with a hash's byte for a malformed hash, and answered `Corrupt`. A header now counts only if it has the length of a hash's deadlines.
