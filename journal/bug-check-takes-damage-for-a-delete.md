# `check` listed a damaged record of a kept box as a delete

**How it showed.** By reading. If a header on a box that is kept for its lost writes could not be read, `check` said that the bucket was empty there. A key whose value was
damaged was left out. An operator would then drop that copy, and perhaps delete the keys.

**Cause.** "Could not be read" and "nothing there" were one value.

**Fix.** Both are listed as `(damaged)`, with their bucket. The line that says that a box's keys were not read at all now heads the problems, whose list is cut. It costs nothing.

**Test.** `check_takes_no_damage_on_a_kept_box_for_a_delete`.
