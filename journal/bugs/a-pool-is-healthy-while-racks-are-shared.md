# A rolling reboot was told to go on while copies shared racks

**Who found it.** An independent test of the operator's tools.

**How it showed.** A rack's reboot took over a minute, so its replicas were rebuilt in the other two. Once it was back, the three fields that the manual named for a script said to go on. The next rack's reboot refused 19 of 40 gets.

**Cause.** `healthy` took no account of racks, and neither did the manual's recipe or the probe.

**Fix.** `status` does not say `healthy` while copies share a rack in a pool that has three. So scripts that follow the old recipe are safe too. As with witnesses, a pool that lacks the racks is healthy with a line `RACKS`, and the recipe now waits for that count itself. The probe waits only while moves are left, or a rack without room would keep every pod unready.

**Cost.** A pool of three racks of which one is dead or too small is not healthy until that is mended, or the rack is drained.

**Tests.** `a_pool_of_three_racks_is_not_healthy_while_copies_share_one`.
