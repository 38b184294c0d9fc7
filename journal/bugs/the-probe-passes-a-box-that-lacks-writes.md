# The readiness probe passed a box that lacked most writes

**Who found it.** An independent test of the operator's tools.

**How it showed.** After a pause a box lacked 4,400 of 5,000 acknowledged values. `status` said `BEHIND`, and `status --box` said that it was ready.

**Cause.** The probe went by the map, in which a box that has only missed writes stays active.

**Fix.** The probe compares a sample of that box's buckets, and exits with 2 if it could not finish. The hard part is a busy pool, where a write may leave its third copy to the scrub. These were weighed, and only the last was built:

- To allow no bucket behind. A pod of a busy pool might then never be ready.
- To allow a fixed share. That passes a quiet pool's box which lacks a few writes.
- To let the probe copy what is lacking. It would write to the pool, pass `pace` by, and still mend only its sample.
- To allow as many as are written in a second, counted in the same sample. In a quiet pool that is none, and in a busy one it grows with the load. A box that stays further behind than that is rightly not ready.

**Cost.** A probe reads about 6 MiB of slots. If it finds any bucket behind, it reads them twice more, and takes a second longer. In a larger pool the sample may miss a few buckets that are behind.

**Tests.** `a_box_that_has_missed_writes_is_ready_only_once_it_has_them_and_then_also_under_load`.
