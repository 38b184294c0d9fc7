# A patient load was refused for batches that had only been dropped

**Found by** an independent test of the manual. With stalls of 0.3 s, up to 296,651 of 300,000 `SET`s were refused as overdue, though no command had failed.

**Cause.** A batch that misses its share of the timeout is dropped, and its commands then succeed one by one. It was booked as a failed call all the same, and six of those made all that waited overdue.
The other speed-ups that give up booked their time in the same way.

**Fix.** A turn counts as failed only if one of its replies says so. It costs nothing.

**Test.** `a_patient_load_is_applied_whole_though_many_of_its_batches_are_dropped`.
