# A call that met an intent waited behind its own look at it

**Found by** `large_transactions_of_three_servers_take_little_longer_together_than_in_a_row`, when another change moved its dice.

**How it showed.** With no fault, two servers sent no verb for a bucket from the seventh second on, and their calls were refused at their deadline of ten minutes. Each also kept its era, so grace revoked all of its leases.
The trace's last verbs for that bucket were a look at its slots, with no read of the record after them.

**Cause.** Whoever meets an intent reads its transaction's decision, and meanwhile looks now and then whether the intent has gone. If the decision came first, that look was no longer polled, but it was dropped only at the end of the function.
A look that was under way had the bucket's turn. The call then went on to carry the decision out on the same bucket, and queued behind it. So did every later write of that server to the bucket.

**Fix.** The two run in a function of their own, `unless_gone`, whose end drops the look. The client's other `select`s drop their loser in the same statement, or go on polling it.

**Cost.** None.

**Test.** The one that found it, which now plays 16 pools and not three. Without the fix a call is refused on 5 of 30.
A script in which an increment meets a dead coordinator's intents amid stalls did not fail on 40 pools, so it was not kept.
