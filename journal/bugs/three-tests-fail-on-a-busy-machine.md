# Three tests fail on a busy machine

**How it showed.** In one run with three times more work than cores, three tests with real processes failed, just after puts with a time to live had begun to take guards.
Each was then tried with a build from before that change and one from after it. Guards are the cause of none.

**`without_meta_writes_live_off_the_free_list…` was told `UNAVAILABLE`,** where it took only `OOM` while meta came back. The new meta waits a second for the dead one, and another for the leases of the dead gateway.
A write whose drought is new waits for that room, as it should, and its two seconds end about when the room comes. The older build gives that very reply if the space runs out just as meta starts.
Whether the failed run met this, or a sweep that was slow, its logs do not tell.
If the room comes in a call's last moments, the words of that reply still blame the boxes.

**`django_redis` was refused its `set_many`.** That transaction of 2,000 keys takes 0.25 s of a core with either build. On one core beside 4 busy loops both builds make it in time, and beside 12 both fail at the deadline.
That is overload, and a refusal is its due answer.

**`servers_go_on_to_the_next_gateway…` did not end in 90 s.** The benchmark pins its threads to the first cores, however busy those are, and through a gateway it loads its keys one after another.
Six such runs at once on a busy machine took 16 to 25 s for that with either build, against 1 s for a run with its share of the cores. In a calmer minute pinned runs took 2 s, and others beside them 0.4 s.
The full 90 s were not seen again.

**The tests are as they were.** A longer timeout, one more allowed reply and unpinned threads made them pass, but were taken back: each made a test less strict. All three need their share of the cores.

## A gateway listened before its metrics did

Later, `ordinary_patterns_stay_out_of_the_slow_lane` failed once in a run of the gateway's tests at a load of 125. It asked for metrics as soon as the clients' port was open, and the gateway, whose log was still empty, opened that one first.
Now it opens the port for metrics first. No test was changed, and nothing can make the race happen at will.
