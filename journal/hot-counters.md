# 300 servers on one counter

[Posts](posts.md) have replaced combining.

When combining begins, and who backs off, [have changed since](taking-turns.md).

**Problem.** An increment cannot be absorbed like a put: it must see the value before it. A step reads the slot, reads
the record and swaps, so one increment gets through every two round trips at best, and everybody else who tried in that
time has lost. The first fault run with 300 servers showed 10 swaps for each increment, and a slowest call of 7 s.

Closed loop, 300 servers with one increment each in flight. The first three rows are single runs on a busy machine.

| design | commit | increments a second | swaps each | slowest call |
|---|---|---|---|---|
| Each call doubles its own pause | e7e6b2e | 2,700 | 5 to 10 | 7 s |
| One pause for all, kept in the record | 1b1b8af | 3,100 | 2.3 | 1.0 s |
| Combining through a box | c74dff3 | 40,000 | 0.04 | 0.9 s |
| The same, machine quiet, threads pinned | ae3dad0 | 165,000 | 0.02 | 0.75 s |

**A private pause is unfair.** A call that has just won starts again with no pause, and one that has lost ten times
waits longest. We moved the pause into the record: a winner that had to lose more than once lengthens it for everyone,
and one that did not lose shortens it. Servers then did 14 to 54 increments each in 3 s. That keeps retries from
multiplying, but it cannot beat the two round trips.

**Combining in the state** was the first plan: the winner applies posted increments and records a receipt for each in
the record. Every writer must then carry receipts forward, across view changes too, until each poster has seen its own.
That is 6 KB a record, and a new way to apply a call twice. Dropped on paper.

**Combining beside the protocol** (chosen). A server posts its increment in a box's volatile memory. A combiner claims it
by CAS, runs it as one of its own calls, and writes back a receipt. Its lane folds hundreds into one swap. The poster can
withdraw by a CAS on the same word, so an increment is claimed or withdrawn and never both, and the bucket protocol did
not change. This is also "forwarding to one server", with the box as the mailbox, since servers do not listen.

**What it costs.** One more CAS for each increment, on a word of its own. If a combiner dies, the increments that it had
claimed are unknown to servers that are themselves healthy. It takes about eight round trips, so it starts only when the
shared pause has grown past 24, and that ramp is where the slowest calls are. It does nothing for other
read-modify-writes, whose code cannot be posted. So both designs stay.

**A trap.** Once combining works, the record looks uncontended, the pause shrinks, and newcomers race the combiner. Its
states therefore carry a flag that sends them to the relay.

## A post on two boxes

**Problem.** The fault runs broke promise 9: increments ended unknown while one box was only damaged, or had just been cut off. A post lived on one
box, so its fate was lost with the lease there. A lease also ends when its server or meta finds the box's segment table damaged.

| option | |
|---|---|
| Remove combining | 300 library servers on one counter would fall to 3,000 increments a second. |
| Ask the box before each post | Tried. It cured only the cut, and costs a round trip. |
| **A stub on a second box** | Chosen. A combiner must claim both the post and the stub, and the poster may withdraw either. Receipts go to both. It costs the same round trip, and one more frame for the poster. |

**Lanes.** A lease had room for one post, so a server's different counters waited for each other. We had never seen that, because we had only run one counter, or no other
writes beside them. In the on-sale's mix it was the slowest thing by far. A box now has 19 lanes of posts, chosen by the key, each with its own combiners' words. Round trips
for an increment in `sim crowd`, median and p99:

| | 24 busy servers, the on-sale's writes on 100 keys | 100 servers on 30 counters | 300 servers on one |
|---|---|---|---|
| one post for each server | 46, 278 | 50, 175 | 12, 26 |
| lanes | 16, 71 | 16, 134 | 12, 26 |
| and looking for the receipt when it is due, and 64 hot buckets remembered, not 16 | 15, 57 | 13, 133 | 9, 34 |
| and combiners' words in each lane, so that two counters seldom share one | 15, 43 | 13, 35 | 9, 34 |

The price is 16 MiB of scratch space on each box, where it was 2.

**A wrong guess.** Some increments starved beside a combiner, in one seed of 60, and we had blamed the races. The cause was a clock: an order carries its
deadline, and a combiner whose clock was ahead by more than the timeout turned down every post of some servers. The deadline now allows for the
clocks' tolerance, and none of 160 seeds fails.

## Hot puts: watching, which failed the first time

With 300 servers putting one key, a put costs ten exchanges: look at three boxes, lose, look again, and be absorbed. We
let a server whose puts kept being absorbed just watch a follower instead (6054469, removed in 05614ea). Swaps a put
fell from 0.85 to 0.44, but exchanges stayed at 9.8. A race is won about every second round trip and we watched for two, so
many of the watchers saw nothing and then paid the full price as well.

We had given up on the idea when only its patience was wrong. Watching for up to four round trips, one exchange each, and
leaving it to chance who races (down to one put in 64) works. Three runs each, alternating, at ffef652, where
`PPOOL_TRIAL=always-race` is the loser (removed in a9b2e51):

| one key, 300 servers | watch | always race |
|---|---|---|
| puts alone, thousand a second | 173, 200, 226 | 90, 91, 119 |
| exchanges a put | 3.3 to 3.6 | 9.1 to 10.5 |
| swaps a put | 0.03 | 0.66 to 0.79 |
| their p99, ms | 3.7, 2.8, 2.5 | 6.8, 8.8, 5.7 |
| 85% gets, thousand a second | 197, 208, 233 | 187, 175, 219 |

On `onsale` it gained nothing, and the write p99 seemed to rise from 1.8 to 2.2 ms (two runs). There an exchange is shared
by many calls and only round trips count. So a server that has a frame open anyway still races.

## Busy servers on a slow network

**Problem.** On 24 machines, 1.2% of writes failed at their deadline at the Zipf peak. With 96 servers behind 20 ms of
added round trip, running each mix alone for 8 s showed which: no plain put, 591 conditional puts, and 1,639 increments.

- A conditional put of the hottest key has long been false, and needs no swap. But its batch took in new plain puts before
  each retry, so it waited until its server won one. A retried batch now takes in none: 591 became 0.
- A bucket takes one swap in two or three round trips, so 96 servers need 5 s for a turn each. The relay was off exactly
  then, for a server with several increments "could fold its own", and for a round trip over 11 ms the crowd's window
  could never reach the threshold. A server now posts the sum of its waiting increments.

**What failed.** That alone barely helped (1,138 still failed). Servers forget the relay between two increments, and each
first attempt of theirs cost the combiner a turn: its median increment took 300 ms. Now an increment that sees a combiner's mark in
the state goes to the relay before it races. Of 14,400 increments 66 failed, against 448 just before.
