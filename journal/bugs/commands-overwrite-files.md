# Commands destroyed files that they had not made

**How it showed.** `up` was killed during its first start, the pool was finished by hand and took writes, and the next `up` deleted it.
`init --tls` for a second pool replaced the private key of the first. A damaged catalog was moved over an earlier one.

**Cause.** Each trusted its own notes of what a file was, and did not look.

**Fix.** `up` locks the regions and reads the places of their labels. It reopens the pool if all have one, clears it only if none has, and otherwise refuses.
Even then it only moves the pool file, the certificates and the logs aside.
`init --tls` refuses a `tls/` that is not empty. A catalog is set aside under a name that is free.

**Test.** `up_reopens_a_pool_that_was_finished_by_hand`, `up_deletes_no_region_that_is_in_use_or_has_a_label`, `up_keeps_the_secret_of_a_pool_whose_regions_are_elsewhere`, `init_leaves_the_certificates_of_another_pool_alone`,
and the test in `catalog/embedded.rs`.

**Cost.** An `up` that dies between two labels, or an `init --tls` that dies between the certificates and the pool file, leaves files that the operator must delete.
