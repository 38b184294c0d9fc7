# A slot that goes back beside a dead writer costs an answer

This is open. No fix has been tried, and it has not been shown on real processes.

**Found by** the [model of commit notes](../crates/model/src/evidence.rs), in two forms.

- A replica forgets its part in a view change whose author died before it left any note. A write that misses the other holder is acknowledged in the old view, and the new one leaves it out.
- A writer dies with its state on two replicas, and one forgets it. A step that misses the other begins a new view. Meanwhile a reader answers from the dead writer's state, which that view then leaves out.

**Cause.** Notes are left only once a state is committed. Before that, a slot is the only evidence.

**Test.** `a_forgotten_view_change_of_a_dead_writer_costs_no_answer` is the whole search, as an expected failure. The search that passes lets a slot go back only while no write is unfinished. Barring only unfinished view changes found the second form.
