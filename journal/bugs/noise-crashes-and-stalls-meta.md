# Damage on one box crashed or stalled meta and the mender

**How it showed.** Noise in the slots of a box of 1.5 TB crashed both at every start. Zeros in the heap of one box slowed the sweeps of all boxes, until puts were refused.

**Causes.** One word of noise in 500 is within a bit of a sound head, and the only bound on its record was a segment, which on a large box is longer than a read may be.
And each damaged header was searched for a flipped bit by trying every bit, in a time that grows with the square of its length.

**Fix.** A head or a list that names more than any record can have is damaged. The last 16 bits of the checksum of a header or a list are a *locator*, which tells the flipped bit without a search.
Values are still searched, by the mender alone, which gives up on a replica at its first failure.

A word in the table of arrays that named no partition crashed the mender too, while the index doubled. Such an array is now passed over.

**Tests.** `a_damaged_table_of_arrays_crashes_no_mender_while_the_index_doubles`, `no_head_names_more_than_one_read_can_bring`, `a_flipped_bit_in_the_longest_header_is_found_without_a_search`, and the decoders' fuzzing.

**Cost.** A change of format. A header's hash has 48 bits beside the locator, and a list's 47.

**Not taken.** A budget for searches in each sweep. Beyond it, the sweep would free the values of a header in which one bit has flipped, and those may be the last copies.
