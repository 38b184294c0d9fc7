# Exports, backups and `follow` give up where they should wait

**Who found it.** An independent test of the operator's commands.

**How it showed.** An export never began again, `follow` gave up in an outage during its load, and a backup beside a mirror counted each wait for its turn as a failure. A backup whose pool was made anew tried for ever.

**Cause.** The lines that say which boxes do not serve were added by making a new error from the old one's text, deep inside. No caller could tell its type any more.

**Fix.** Work on a pool only notes that it has failed. The lines are added where the error is printed.

**What it costs.** Nothing. A wait for a turn no longer asks all boxes for their state.

**Tests.** `a_backup_takes_its_turn_beside_another_cut_and_ends_when_its_pool_is_made_anew`.
