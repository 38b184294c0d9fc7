# Fields expired by another mechanism than keys

**Who found it.** Independent tests of the promises, of collections, and of what the code assumes of other programs.

**How it showed.** With no fault:

- `WATCH` missed a hold whose field had expired, and the sale committed, 15 times in 15. And a `WATCH` that came after the deadline could fail for nothing.
- A script found a field gone and raised an error. A gateway whose clock was 0.2 s behind then showed the field, and `HPERSIST` kept it for good, 40 times in 40. An update of the library that refused itself did the same.
- A full pool refused every read of a hash once a deadline had come, even one that had been put off.
- After 300,000 fields had expired, `HGETALL`, `HRANDFIELD`, `DUMP` and `COPY` of the one that was left were refused as too large, however often they were sent.

**Cause.** A key expires in the update, before the call runs, and that stands whatever becomes of the call. Fields lapsed inside each command on a hash, as that command's own write. So a witness came before it, a roll-back undid it, and it needed room as any write does.

**Fix.** `Update::lapse_fields` is the one place where stored fields lapse, for the gateway and the library. It stores only the header, and only if a field has ended, from the readers' reserve. A call that fails stores it by itself before it answers.
A sweep removes the fields later, and a listing finds the living ones without reading the others. [The design](../fields-that-expire.md#one-mechanism-for-keys-and-fields) has the choices. No stored bytes have changed.

The first sweeps showed one more fault. When the reserve that a removal may use had run out, its whole step failed, with the reads that shared it. Now the calls that may use a later reserve go on without it.

**Cost.** A lapse takes one more write, the sweep's. A transaction across tags that finds one runs once more. `WATCH`, `TYPE`, `TTL` and `RENAME` of a hash with deadlines now depend on the time as its other commands do, which is one more round trip.

**Tests.** The simulator's `gateway::fields` and `scenarios::fields`, which catch five planted bugs, and `a_few_fields_among_many_that_have_lapsed_are_listed_for_little`.
`a_script_that_only_reads_stores_that_a_field_has_lapsed` took a `WATCH` that failed for nothing as its sign that the lapse was stored. It now reads the key's version, and also tries a script that fails.

## What the fix broke

An independent test of the fix found two things.

**Draws were refused just after fields had lapsed.** With 300 lapsed among 20,000, a script of 100 `HRANDFIELD`s "needed more than 64 MiB", and passed once the sweep had run. Each draw listed all living fields, or with up to 256 lapsed removed those from a copy of the root, and the next draw did it all again.
A draw now picks among the stored fields, drops the lapsed, and doubles its tries if too few are left. It lists the living only when the tries would outnumber them, and uses the copy only to draw more than 256. The tries grow with the share that has lapsed, so a draw is dearest when about the square root of the stored fields still live.
`a_draw_costs_little_while_lapsed_fields_are_stored` shows it: the meter charged 760 KB a draw with 200 lapsed, and now under 32 KiB. `each_living_field_is_drawn_as_often_as_any_other` guards the odds.

**A sweep fails a `WATCH` of an absent key in the hash's bucket.** It keeps the hash's witness, but an absent key's is the bucket's last change. That is so for any write, and stays. The manual had said that `WATCH` sees no sweep, and is corrected.
