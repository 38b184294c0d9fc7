# What an idle pool costs

**The problem.** `ppool up` used about half a core while nobody called it. The aim was 0.03.

**Where it went.** We read each thread's time and wake-ups from `/proc/PID/task/*/schedstat`. Most was the two scrubs and reaping, which each read 32 MB of empty slots a second, for ever. The rest was
wake-ups, at 70 to 150 µs each in a virtual machine: a dozen chores, each with a timer of its own.

| step | cores |
|---|---|
| before | 0.53 |
| Patrols and meta rest while nothing is written | 0.10 (on another machine) |
| Chores keep to one beat, an idle node looks four times a second, and `up` waits for a signal | 0.12 |
| The leader stops sampling the index, which kept its node busy, and its rounds slow down to four a second | **0.05** |

One run each, of 6 s, on an 8-core virtual machine: three boxes, a gateway of four threads, and a mender of two. **The aim was missed.** What is left is about 380 wake-ups a second. Nearly all
are the four looks a second that each thread takes at each box, for the epoch and the clocks, and the stamps. Slower looks would make every grace longer, and slower stamps would weaken a promise.

## How to know that nothing is written

| option | why not |
|---|---|
| Watch the free list | Deleting a bucket's only key takes no space, so its record would never be freed. |
| Double the rest after each pass that finds nothing | A busy pool has such passes too. And it takes a minute to become cheap. |
| **Each node says so, in a word on the box, at most four times a second** | Chosen. A swap only sets a flag. |

A notice can be lost with its server. So meta still sweeps once a minute, and the patrols still pass every five.

**A wrong guess.** We expected reaping to need no more than that word. But keys expire without any write, so a pass also notes whether it has met a deadline within the next five minutes.
