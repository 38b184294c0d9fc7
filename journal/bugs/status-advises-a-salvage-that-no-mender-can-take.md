# Bug: `status` advised only a salvage, though no mender could be elected

**Found by** an independent test of the operator's tools.

**How it showed.** Three of six boxes were lost. `salvage --lost` failed with "no mender took the request", and `status` did not say that one more disk had to be trusted.

**Cause.** A disk was named for its vote only while all voters answered, since otherwise a wait might do.

**Fix.** It is also named whenever `status` says that boxes may be lost for good. And `salvage --all` now names `--lost` where it could not judge every bucket. Neither costs anything.

**Test.** `status_names_the_disks_that_a_salvage_must_wait_for`.
