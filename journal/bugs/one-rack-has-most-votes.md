# The loss of one rack stopped every election

**How it showed.** With boxes in racks a, a, b and c, the voters were a, a and b. Without rack a, a box that restarted was never let back in.

**Cause.** The voters were chosen without regard to racks.

**Fix.** With three racks or more, the largest gives up votes until it has less than half. `init` and the leader use one rule, and the change goes through a joint map as before.

**Test.** `no_rack_has_a_majority_of_the_votes`, the test in `voters.rs`, and the model's `map-two-in-a-rack` and `map-three-in-a-rack`.

**Cost.** Availability: a pool with one very large rack has fewer voters, so fewer failures of single boxes stop elections. With racks of equal size nothing changes.
