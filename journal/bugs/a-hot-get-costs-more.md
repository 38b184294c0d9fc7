# A get's cost grew with the writers of its key

**How it showed.** The fault run `race` failed in CI: a get took 3.8 exchanges beside 10 writers, and 8.6 beside 300. The limit is twice as many. In other runs that ratio was 1.0 to 2.5.

**Cause.** Two fixes of wrong answers, which stay. A get [waits for the second follower](primary-gives-a-rank-twice.md#an-answer-rested-on-the-first-follower-alone), and
[notches a state that is on two boxes](old-disk-is-believed.md). It gave a writer one round trip, and then did that writer's work. In one run 300 gets beside the crowd made 48 commits, 49 further copies and 35 notchings.
Each state that a get had seen on two boxes was notched in the background too, in rounds of about nine exchanges, though it reached the third a moment later.

**Fix.** In a bucket where it has run into a write before, a get waits for the author (`await_author`). It looks at the second follower up to three times, after growing pauses, and then once at the first.
If both have come by the state, it answers from what the second has, as it did before, and nothing needs a notch. If only the second has, the get notches before it answers.
It waits only while all replicas are prompt and the view stands. Its pauses add up to no more than a quarter of a step's time, and the looks come on top. If the wait fails, it goes on as before. No rule of the protocol has changed: the same answers are allowed by the same slots.

**Test.** `a_get_costs_little_more_beside_a_crowd_of_late_writers`: 8.4 exchanges without the wait, and 5.6 with it. `one_of_300_servers_gets_the_seat` is unchanged. On a busy machine its ratio was 1.1 to 1.4 in four runs.

**Cost.** A get that meets a write in such a bucket sleeps for two round trips at least. If the writer has died or is cut off from the second follower, or that box is full, it sleeps in vain:
on a fast network about 10 ms for each state, and again in each further step that the get needs. A box that is down costs no wait.

**A refusal that the wait had brought.** With a timeout of nine round trips, a get beside a dead writer waited, and then lacked the time for that writer's work. With seven it did not wait, and was served.
Now it keeps 16 round trips, and waits for a quarter of the rest at most. Test: `a_get_with_a_short_timeout_keeps_the_time_to_finish_a_write`. The other scripts of `scenarios/authors.rs` pin what is notched, and fail a box amid the wait.

**What failed.** To read the record only for a copy, and to look at the first follower once more before notching: the ratio was still up to 2.4.
To wait, but still notch in the background what the first look had found: up to 1.9, and the longer the wait, the worse.
