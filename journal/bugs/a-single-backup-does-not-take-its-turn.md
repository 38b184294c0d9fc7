# A single backup does not take its turn

**Who found it.** An independent test of the operator's commands.

**How it showed.** Beside a mirror whose rounds took over half a second, 7 of 12 runs of `backup` without `--every` failed with "another export is running". The manual says that they take turns.

**Cause.** Only the loop of `--every` and `mirror` waited for another's cut.

**Fix.** Both ways wait in one function, `in_turn`.

**What it costs.** A single backup waits for as long as another holds the cut, or until it is stopped.

**Tests.** `a_single_backup_takes_its_turn_beside_another_cut`.
