# A distant node lost every race for the notch

**Found by** an independent test of disks and restarts.

**How it showed.** With one box out and 600 writes a second near the others, a mender 30 ms away was never elected, and a distant gateway's writes ended unknown for 16 s.

**Cause.** A new connection must turn two pages, each by a CAS from the count that it last saw. Nearer nodes raised the count within every round trip.

**Fix.** A page that has been noted may be turned from any count. After a lost turn the node sends that CAS for each count up to twice as far ahead as it has missed by, in one frame (`Order::guesses`).
At most one can win. They are not flushed, and their answers are not used: the ordinary CAS behind them finds the new page as if another node had turned it, and flushes it.

**Tests.** `a_distant_mender_is_elected_while_a_near_server_raises_the_notches` and `a_distant_server_writes_while_a_near_one_raises_the_notches`.

**Cost.** Up to 4,095 CASes in one frame, only after a lost turn.

**Not chosen.** Near nodes could turn the page once a second. A distant server's writes would then still end unknown for its first two seconds.
