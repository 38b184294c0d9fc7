# One backup with a fast clock prunes all earlier points

**Who found it.** An independent test of backups.

**How it showed.** The backups' machine was a month ahead for one run of `backup --keep 7d`. That deleted points which were seconds old, and exited with 0.

**Cause.** While the clocks are in doubt a point gets the latest time that may be right, so that no restore has anything from after `--at`. The prune counted from that time.

**Fix.** It counts from the earlier of that and the earliest clock, as the expiry of a key does.

**What it costs.** Points stay longer while the clocks are in doubt.

**Tests.** `a_backup_whose_clock_is_ahead_prunes_no_recent_point`.
