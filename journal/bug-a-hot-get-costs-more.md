# A get's cost grows with the writers of its key

This is open.

**How it showed.** The fault run `race` failed beside a build: a get took 4.1 exchanges beside 10 writers, and 10.1 beside 300. The limit is twice as many.
At `9494682` that ratio was 1.5 to 2.1 in four more runs on a busy machine, and 1.0 to 1.8 in four on a quieter one. Since then a get that notches also leaves notes. With that, the one run of CI failed at 2.02, with nothing else on the machine.

**Cause.** Two fixes of wrong answers, which stay. A get [waits for the second follower](bug-primary-gives-a-rank-twice.md#an-answer-rested-on-the-first-follower-alone), and
[notches a state that is on two boxes](bug-old-disk-is-believed.md). So it finishes the work of a writer that is late. In one run 300 gets beside the crowd made 56 copies and 50 notchings, against 5 and 1 beside few writers.

**What failed.** To read the record only for a copy, and to look at the first follower once more before notching. The ratio was still up to 2.4, and a crowd's test failed.

**Left to try.** A get could wait some round trips for a late writer before it does that writer's work.

**Test.** `one_of_300_servers_gets_the_seat` is unchanged, so it fails now and then, and CI with it. No test shows this every time.
