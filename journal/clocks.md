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
| **Vote through the boxes, and correct** | Chosen. `crates/protocol/src/clock` has the rules, and `crates/replica/src/clock.rs` the I/O. |

## How it works

Every server, meta and leading mender writes its uncorrected clock, and the time that it **keeps**, into a table of 32 places on its first three boxes, four
times a second, and reads the tables twice a second. A reading that changed between two looks is a vote. Clocks within 2 s agree.
Machines are counted, by the kernel's boot id. Processes count only where all are on one machine. The kept time runs on the clock since boot, which counts
suspends and which nobody sets, and it follows an agreeing wall clock by a thousandth at most.

The result is a `PoolTime`, which only the checked clock can make; a lint bans the raw clock from the client, meta and the mender. It is an interval over all clocks
that may be right, and a deadline has passed by its early end. A time to live counts from its late end. While it is wider than 2 s it is **vague**: the time is not told, and a key that has expired by only some of
the clocks is neither served nor deleted. A call waits if the dispute is less than 3 s old and another machine may settle it.

| the node finds | its time |
|---|---|
| a majority for the kept time | that time, whatever its own wall clock says. If that disagrees, it says so. |
| that those who last backed the kept time are silent | They go on voting for it, up to eight of them. |
| a majority against it | covers both. After four checks in a row it is theirs, if one of them keeps it already, or they are on at least two machines and it is no step forward. One check can miss voters. |
| slow clocks only, after four calm checks | stays as it was, for that one check. Their readings may be late. |
| a tie | covers all. But keys are served by the kept time, for their deadlines were set by it. |
| that its wall clock has left the kept time by 2 s | covers both, until a majority has been heard since. The clock since boot may have stood still. |
| that it was paused for more than 2 s | stays as it was. That look gives no votes, because what changed may be old. |
| that another node has kept a later time | covers that, and no key with a deadline is served. All its own clocks may have stood still. The reading may be old, so a time to live counts from as far beyond it again, and only after one more check. |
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

## How a doubt ends

At first only a majority ended a running node's doubt, and no time to live began meanwhile. One step of 4 s on the only machine then refused every `SET ... EX` for good: 49,036 of them in 660 s, and a rolling restart did not help.
It happened by itself in a benchmark. We had rejected counting from the latest clock because holds then last too long. That was the wrong trade: a hold that is long by the step harms nobody as much as none.

So every doubt has a probation. The likeliest clock is that of most live machines; in a tie the latest kept time; and failing that the earliest wall clock that is not behind the boxes. It is believed after as long as the interval is wide, or after the full 10 minutes if:

- **it would cut holds short.** Believing a step of +4 s after 4 s would end each older hold 4 s early, as Redis does. In 10 minutes the usual holds run out by the time that set them. This goes for a majority that steps forward too, which used to be followed after 2 s.
  The time is told after the short wait all the same, or one step would stop each script that asks for it for 10 minutes.
- **the host of a lone new node calls its clock unsynchronised** (`adjtimex`). Never believing such a clock is no option, for many hosts are never called synchronised. Meanwhile keys expire by the boxes' last time, which runs on by the clock since boot.
- **a machine that would have a say is silent,** or nothing speaks for one side of a tie.

The sale's seed 242 found a hole in the first version of this. A new node with a slow clock took the last reading on the boxes for the latest time there could be, and served a seat that had expired. That reading only bounds the time from below.

The disks of a pool of one machine remember the time too, with a 16-bit mark of the clock that kept it. So a restart on the same boot needs no probation, and nor does a synchronised host. Only an unsynchronised one waits after a reboot.

| not chosen | why |
|---|---|
| Never follow a step, and keep an offset | No hold is ever cut, but `TIME` and `EXPIREAT` stay wrong for good. |
| Slew towards the new clock | At a thousandth, 4 s take over an hour, and a step of an hour takes six weeks. |
| Serve every key until the earliest clock ends it | Simplest, but a machine that wakes from a pause would serve keys that have expired. |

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

- A machine that starts alone with a wrong clock [cannot know](bugs/one-wrong-clock-deletes-holds.md#what-no-design-can-do). Nor can a pool in which most machines are wrong alike.
- A machine whose clocks have all stood still [learns of it from the other nodes' readings](bugs/hold-after-a-suspend-vanishes.md), so only if some ran meanwhile.
- A hold that outlasts the 10 minutes after a step forward ends on time by the new clock, and so early by a stopwatch. Any design that comes to believe the new clock does that: a deadline does not say which clock set it.
- A hold that is taken while a clock is an hour fast, and not outvoted, lasts an hour too long.
- A mender that stands by does not vote, and is checked when it comes to lead.
