# A flipped bit in the catalog kept the mender from leading

**Found by** an independent test that tried other stores' bugs on this one.

**How it showed.** With one bit of redb's version byte flipped, restarted boxes stayed out.

**Cause.** redb then asks for an upgrade of the file, which was not counted as damage.

**Fix.** It is now, so the file is set aside and a new catalog begun.

**Test.** `a_flipped_bit_in_the_version_of_a_catalog…`.

**Cost.** None.
