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

Every server, meta and leading mender writes its uncorrected clock, and the time that it **keeps**, into a table of 32 places on its first three boxes, four
times a second, and reads the tables twice a second. A reading that changed between two looks is a vote. Clocks within 2 s agree.
Machines are counted, by the kernel's boot id. Processes count only where all are on one machine. The kept time runs on the clock since boot, which counts
suspends and which nobody sets, and it follows an agreeing wall clock by a thousandth at most.

The result is a `PoolTime`, which only the checked clock can make; a lint bans the raw clock from the client, meta and the mender. It is an interval over all clocks
that may be right, and a deadline has passed by its early end. While it is wider than 2 s it is **vague**: no time to live begins, and a key that has expired by only some of
the clocks is neither served nor deleted. Such a call waits if the dispute is less than 3 s old, and is otherwise refused.

| the node finds | its time |
|---|---|
| a majority for the kept time | that time, whatever its own wall clock says. If that disagrees, it says so. |
| that those who last backed the kept time are silent | They go on voting for it, up to eight of them. |
| a majority against it | covers both. After four checks in a row it is theirs, if they are on at least two machines. One check can miss voters. |
| slow clocks only, after four calm checks | stays as it was, for that one check. Their readings may be late. |
| a tie | covers all. But keys are served by the kept time, for their deadlines were set by it. |
| that its wall clock has left the kept time by 2 s | covers both, until a majority has been heard since. The clock since boot may have stood still. |
| that it was paused for more than 2 s | stays as it was. That look gives no votes, because what changed may be old. |
| that another node has kept a later time | covers that, and no key with a deadline is served. All its own clocks may have stood still, and only a majority with a second machine can say. |
| being new, others who keep a time | It keeps that too, and then judges it as above. |
| being new, nobody who keeps a time | covers every clock that it has heard, and the last kept time on the boxes, until four checks in a row have found a majority. Two others that agree, and none that ever disagreed, are enough at once. |
| the same, with no other machine | After a **probation**, as long as that interval is wide and at most 10 minutes, it takes its machine's clock. If that is set, the probation begins anew, four checks after its last step. A mender that hears nobody expires nothing: no client waits for it. |

`Server::connect` ends with the first check. To keep that short, a new node need not wait for votes if its clock matches the latest kept time on the boxes,
or is the very clock that wrote it: the same boot id, and the same distance between the wall clock and the clock since boot. A fast clock cannot
match a reading from the past. A slow one can, by chance, and is corrected at the next checks.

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
- The cost is by arithmetic. Each server sends each of three boxes 6 frames a second, and reads 1.5 KiB from it. They take the place of
  most of the 4 frames that an idle link sends anyway. For 1,000 servers that is 6,000 frames and 1.5 MiB a second on three boxes, and nothing on the rest.
- In 8,000 seeds of the simulator, each with a clock an hour off, no key expired early. When every node was made to trust its own clock, 110 seeds of 300 failed.

## Limits

- A machine that starts alone with a wrong clock [cannot know](bug-one-wrong-clock-deletes-holds.md#what-no-design-can-do). Nor can a pool in which most machines are wrong alike.
- A machine whose clocks have all stood still [learns of it from the other nodes' readings](bug-hold-after-a-suspend-vanishes.md), so only if some ran meanwhile.
- A mender that stands by does not vote, and is checked when it comes to lead.
