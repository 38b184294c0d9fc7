# A get waited for two shared gets

**Found by** an independent test of [shared steps](../gets-in-a-crowd.md), before they were released.

**How it showed.** 24 readers got a value of 100 KB through two gateways, beside a dead box and with round trips of 84 ms. In three runs 54, 48 and none of about 750 gets were refused. Before shared steps none, 8 and 22 were.

**Cause.** A value in parts always takes steps. A get waited for the rest of the shared get that was under way, and then for a whole one. So a get that needs over half of its time could not end.

**Fix.** The next shared get begins once the one before has taken a sixteenth of its time. Three runs of the same case then refused none of about 1,100 gets each.

**Cost.** Behind a long queue a server may have sixteen shared gets of one key under way, and not one. Their rate does not grow with the crowd.

**Test.** `a_get_waits_only_a_small_part_of_its_time_for_the_shared_get_before`, in the simulator. Without the fix a get takes seven round trips there, against three alone.
