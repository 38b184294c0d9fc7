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
- A replica whose word in the table of arrays was damaged was skipped whole. All its written buckets are now listed. With a level word that is damaged, one bucket stands
  for each run that cannot be found; no test shows that. Test: `check_lists_a_kept_replica_whose_owner_word_is_damaged`.
