# `check` listed a damaged record of a kept box as a delete

**How it showed.** By reading. If a header on a box that is kept for its lost writes could not be read, `check` said that the bucket was empty there. A key whose value was
damaged was left out. An operator would then drop that copy, and perhaps delete the keys.

**Cause.** "Could not be read" and "nothing there" were one value.

**Fix.** Both are listed as `(damaged)`, with their bucket. The line that says that a box's keys were not read at all now heads the problems, whose list is cut. It costs nothing.

**Test.** `check_takes_no_damage_on_a_kept_box_for_a_delete`.

**An attack** on that fix found three more ways in which the list left out what the operator was about to drop. Two need no damage.

- A value in several parts was cut to its first, in silence, also with `--json`. All parts are now listed, and a value with a damaged part is `(damaged)` as a whole. The text form says where it cuts. Test: `check_lists_all_parts_of_a_kept_value`.
- An acknowledged transaction that had not been tidied up showed the old values, or nothing. What it staged or deletes is now listed too, as pending. Test: `check_lists_what_a_transaction_has_staged_on_a_kept_box`.
- A bucket whose slot was damaged had no rank to compare, and was skipped. It is now listed as `(damaged)`, though it may have lost nothing. Test: `check_lists_a_kept_bucket_whose_slot_is_damaged`.
- A replica whose word in the table of arrays was damaged was skipped whole. It is now compared like any other. Test: `check_lists_a_kept_replica_whose_owner_word_is_damaged`.

## Damage kept the loss itself from being seen

**How it showed.** A third box came back with a write that an old disk had lost, and with a damaged owner word, level word or head. It was let in, and `status` said nothing.

**Cause.** What was damaged proved no loss, though the slot still showed its rank.

**Fix.** A slot's checks name its bucket, so it counts unless a sound word gives its array to another replica. For a level word that says 0, the map's level counts. Under a damaged head, the summary's rank counts.
Tests: `the_third_box_is_kept_though_its_owner_word_is_damaged`, `…_its_level_word_is_damaged`, `…_its_head_is_damaged`.

**Cost.** That summary may be of a swap that lost, and a word that is zero may be of an array that an old disk had freed. Such a box may be kept needlessly, until `drop-copy`.

**A flipped bit** in a head that looks folded hid the rank too: any flip in an emptied bucket, and the top bit in any other. The head is now judged with its bit flipped back, and `check` lists what it names.
Noise passes for a folded head with one flipped bit about once in a million slots, and must then show a generation from before the belief.
Tests: `…_though_a_bit_has_flipped_in_an_emptied_bucket`, `…_though_the_top_bit_of_its_head_has_flipped`.

**A wiped slot** is the same whether the box had a lost write or not. So it keeps the box only if the box [refutes the belief](old-disk-is-believed.md#a-third-box-that-refutes-a-belief) by its notes.
Test: `the_third_box_is_kept_though_its_slot_is_wiped`.
