# Purchases of one key fell from 376 a second to 14

**Found by** an independent test of spikes, which offered 3,000 a second.

**Cause.** Whoever had stood in a key's line for three quarters of its time left it and tried anyway. Under overload all did, and aborted each other.

**Fix.** Such a call is refused if the line has moved and has 32 members or more. The line then keeps an eighth of what it served during that wait, and refuses others at once, until it has emptied.

**Wrong guesses.** To refuse every such call would fail transactions on healthy boxes behind some that wait for dead ones. Without the least length, `a_snapshot_is_not_starved_by_transfers` had a snapshot refused in a line of eight.

**Test.** `an_overloaded_key_keeps_its_rate…`.

**A bug of the fix.** An independent test showed that 48 steady buyers stayed refused after a spike, for their line never emptied. A call whose turn comes within a quarter of its time now lets the line grow (`steady_buyers_are_served_again…`). A steady load that waits longer than that still gets refusals after a spike.
