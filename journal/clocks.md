# Clocks that disagree

## The problem

Every node judged deadlines by its own wall clock. With one process an hour fast, `export` wrote 1 key of 1,001 and exited
with 0, and a mender deleted a thousand ten-minute holds within 5 s. Boxes have no clock to ask, and nodes talk only to boxes.

## Options

| | why not |
|---|---|
| The leading mender's clock is the pool's | One wrong clock is still enough, and it was the mender's that did most harm. |
| A node with a wrong clock refuses keys that have a deadline | Safe, but an outage on that node, which knows the right time all along. |
| A reading in every lease slot | A check would read all 2,048 slots. A sample of 32 finds a majority as well. |
| **Vote through the boxes, and correct** | Chosen. `crates/replica/src/clock.rs`. |

## How it works

Every server, meta and leading mender writes its uncorrected clock into a table of 32 places on its first three boxes, four
times a second, and reads the tables twice a second. A reading that changed between two looks is a vote. Clocks within 2 s agree.
Machines are counted first, by the kernel's boot id, and processes break a tie. The result is a `PoolTime`, which only the
checked clock can make; a lint bans the raw clock from the client, meta and the mender. It is an interval. A deadline has passed by its
early end and a time to live runs from its late end, so doubt makes keys live longer and never shorter.

| the node finds | its time |
|---|---|
| a majority with it | its own clock |
| its first majority | covers every clock that it has heard, until four checks in a row have found a majority. Two others that agree, and none that ever disagreed, are enough at once. |
| a majority against it | theirs, for deadlines and for times to live alike. It says so. |
| another majority than before | covers both, until four checks in a row have agreed. One check can miss voters. |
| a tie, and has seen a majority before | stays as it was. It says so. |
| a tie, and never has | from the earliest clock to the latest. It says so, and stays so until it sees a majority. |
| nobody, having heard somebody before | stays as it was, correction included |
| nobody, ever | A server takes its own clock after 1 s. A mender expires nothing: no client waits for it. |
| that its clock jumped by more than 2 s | as without the jump, by the monotonic clock, until a majority says otherwise |
| that it was paused for more than 2 s | stays as it was. That look gives no votes, because what changed may be old. |

`Server::connect` ends with the first check, so no call has to handle an unknown time. To keep that short, a reading says whether a
majority has confirmed it, and a new node whose clock matches the latest such reading need not wait for a change. A fast clock cannot
match a reading from the past. A slow one can, by chance, and is corrected at the next check.

An export takes no notice of any of this. It copies expired keys too, and `import` drops them by the time of the new pool.

**A new node used to trust its first majority at once,** and only later ones had to last. One seed in a million (30588987 at 478d0c3) expired keys
early: a mender whose clock was fast started just after another such had died. As far as we traced it, the dead one's last reading arrived late, and
the two outvoted the one server that was heard. The first majority now has to last like any other. The price is that a node whose clock is
wrong takes 2.5 s to start.

## Expiry stays a write

A get could save the write if the deadline were further past than two sound clocks can differ. That is not safe. A node in a tie
has an earlier time than that, and a node that judged the key alive, and was then paused, can still commit a `PERSIST`. Either brings
the key back. We kept it as a fallback for a pool with no room for the write, until a script showed that wrong answer with sound
clocks. Now there is no fallback. The write uses the reserve for deletes, which each sweep restores. If that is gone too, as on a full
pool without meta, a get of an expired key is unavailable.

## What was measured

- `ppool get` of an expired key, whole process, on a busy machine: 13 ms in a healthy pool (median of 11), and 1,016 ms with no other node alive (of 3).
- The cost is by arithmetic. Each server sends each of three boxes 6 frames a second, and reads 1 KiB from it. They take the place of
  most of the 4 frames that an idle link sends anyway. For 1,000 servers that is 6,000 frames and 1 MiB a second on three boxes, and nothing on the rest.
- In 8,000 seeds of the simulator, each with a clock an hour off, no key expired early. When every node was made to trust its own clock, 110 seeds of 300 failed.

## Limits

- A server that starts with a wrong clock while no other node runs cannot know. Nor can a pool in which most machines are wrong alike.
- A machine that is suspended looks as if its clock had jumped. For about a second afterwards, it counts times to live from too early a time.
- A mender that stands by does not vote, and is checked when it comes to lead.
