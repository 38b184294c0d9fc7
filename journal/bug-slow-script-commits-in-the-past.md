# A slow script took effect long after the time that it saw, or never

**How it showed.** With no fault. Two clients won one seat: a slow script saw it free, another took it until a deadline, and the first then found it "free, as before". A bid that had read
the time before an auction's end was accepted after the winner had been named. And a slow script on a key that is written 20 times a second never took effect.

**Cause.** A slow script ran on a snapshot, and wrote if the values were the same again. Readers leave no trace, so no check at the commit can show that nobody has looked in between.
A transaction across tags that read the time had the same fault, for as long as it lasted. So its times to live also began early.

**Fix.** An intent can *close* its key, so that readers wait too. A change that writes and has asked for the time runs once all its keys are closed, and so takes effect at that time.
A slow script that may write always closes its keys first. It touches its decision every 40 ms. Others abort it after 200 ms without that, or after two thirds of their own time.
A get waits only for the intent that it met first. The model has a clock, and fails without either rule.

**Tests.** `a_slow_script_takes_effect_at_the_time_that_it_was_told`, `a_slow_script_is_not_starved_by_the_writers_of_its_key`, `a_transaction_that_reads_the_time_does_not_take_effect_long_after_it`.

**Cost.** Format: a bit in an intent. Calls on the keys of a slow script wait for it, up to its second. It takes four writes where it took one. A transaction across tags that sets a time to
live takes one more round of writes, and gets of its keys wait for it.

**Not kept.** To compare versions at the commit stops the two winners, but not the late bid. To close keys only after a lost race would run a script twice, and one of a second would never fit its deadline.

**What is left.** A short script on one tag reads the clock just before its only write is sent. A get that comes while that write is on its way can still miss it.
