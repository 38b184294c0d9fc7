# A box that forgets amid a race could lose one of the racing writes

**Open in part.** See "What is left".

**How it showed.** In the simulator's seeds in which one box mishandles its sectors, in two ways.
- The primary's slot went back while two writes of its bucket were under way, and it gave one rank to both. The later writer found that rank on the followers, took it for its own, and acknowledged.
- A box lost the taking of a segment, and gave the same space to two servers. The loser of a race wrote its record over the winner's, with the same head and summary, and then built on it.

**Cause.** One CAS on one box settles a race, and everybody else knows a state by its rank alone.

**Fix.** A writer that finds its rank on a follower reads whose state that is. A swap that loses to its own head knows what it has done. Either quarantines the replica at fault, and the write is made again on the other two.

**Tests.** `a_writer_notices_that_its_primary…`, `a_loser_that_has_overwritten_the_winners_record…`, and the seeds from 1,000,000,000,000 on.

**Cost.** A writer whose copy a reader has made for it reads one more record.

**What is left.** The fix sees two states only while they are the latest, and not if one of them is empty. It fails if the followers have moved on (`a_primary_that_goes_back_amid_racing_writes_loses_none`),
if each state reaches one follower, or if somebody reads the wrong one in the round trip before the quarantine. So the seeds bring old slots back only while no call is under way.

To call every overtaken write unknown would close the first of these, but hot keys would then have unknown writes with no fault. A whole cure has not been built: the summary would have to name its
author and each state its ancestors, and a write would have to wait for both followers while they answer.

Two smaller things. A segment whose word goes back to a lease that has given it up is free again only when that lease ends. And the word after a folded head equals that head, so a CAS of it that
lands exactly 8 bytes early would pass for the swap. The simulator misdirects writes by whole slots.
