# Two menders with different catalogs deposed each other for ever

**How it showed.** A stand-in that was left on when etcd came back. There were ten terms a second, and a box with an old disk was never filled again.

**Cause.** A leader that had lost its boxes held a new election at once.

**Fix.** One whose session was taken stands by for as long as the stamps go on rising. It reads them without a session.

**Test.** `of_two_menders_that_do_not_know_of_each_other_one_stands_by`.

**Cost.** Availability: a leader that is deposed by one who then does not lead waits about two seconds before its next election.
