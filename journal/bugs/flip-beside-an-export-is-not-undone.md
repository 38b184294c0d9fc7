# A flipped bit was not undone in a bucket that kept an absence for an export

**Who found it.** The simulator's search, in 3 of its first 263 storms with exports.

**How it showed.** The mender quarantined a replica in which one bit had flipped. With damage on a second replica, the bucket would have needed a salvage.

**Cause.** Before it undoes a flip, the mender checks each key of the record against its fingerprint. An absence has a fingerprint and no key, so it looked damaged beyond that.

**Fix.** `Entry::restore` checks no key of an absence. It costs nothing.

**Test.** `a_flipped_bit_is_undone_beside_what_is_kept_for_an_export`.
