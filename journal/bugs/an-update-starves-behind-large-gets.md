# An update of a large value starved behind gets

**Found by** crowded runs of `large_values_are_fetched_a_few_at_a_time`. In one of ten, a `STRLEN` beside 900 clients' gets was refused, under a timeout of 60 s.

**Cause,** by reading. Gets and steps waited in one line for the right to fetch large values. A step may wait only 250 ms, and then begins again at the back. So if the line took longer than that, it never came first.

**Fix.** Gets line up among themselves, and only the first of them stands in the line with the steps.

**Cost.** A flood of updates on large values slows large gets more than before.

**Test.** `a_step_waits_behind_one_get_however_many_are_waiting`.
