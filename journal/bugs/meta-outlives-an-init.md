# A meta that outlived an `init` ignored new boxes

**How it showed.** A box that was added to the new pool was never swept, and filled with garbage.

**Cause.** Meta took only maps of a higher version, and the versions of a new pool begin again at 1.

**Fix.** It also reads the map of a box whose boot it does not know, and takes one of another pool whatever its version.

**Test.** `a_meta_that_outlives_its_pool_sweeps_a_box_that_joins_the_next`.

**Cost.** None.
