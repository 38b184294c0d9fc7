# Bug: `replace-box` gave a false reason when a lost bucket held it up

**Found by** an independent test of the operator's tools.

**How it showed.** All boxes were up, a mender led, and one bucket was lost. The command blamed a missing mender or a lack of room.

**Cause.** It guessed, though the mender reports the true reason to `status`.

**Fix.** It passes that report on, and names `--lost` if the old box is down.

**Test.** `replace_box_says_that_it_waits_at_a_lost_bucket`.
