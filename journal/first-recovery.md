# One job for rejoin, rebuild, move, recovery and repair

*This design has been replaced: see [recovery.md](recovery.md). Its words are the old ones: levelling is catching up, and the arbiter is the primary.*

**Problem.** The first design had five procedures for a replica that must catch up, each with its own rules: carry
the highest promise, change the view first if the newcomer is ahead, compare authors at equal ranks, hold a view
change that hears all three after a power loss, and void the job if a boot id changed. Two reviews on paper had each
found lost writes there. We looked for a design with fewer rules instead of more care.

**Options.**

1. *As designed.* Every bucket needs the headers of all three replicas, because promises and authors are only there.
2. *Fence old views.* Put a generation in the view number, so that a rejoined replica never arbitrates an old view.
   Ranks are then unique for ever, but a third of all buckets need a view change at their next write, and a view no
   longer fits in a hint. Dropped on paper.
3. *Level* (chosen). After grace, raise the target to the highest state of the sources, committed or not, and ignore
   promises.

**Why that is enough.** A promise binds only together with the view change that asked for it. After grace that step
has ended: either it installed its view, and then a source has it, or it never will. And an uncommitted state that
levelling commits is on a source that every later view change hears, or on the target itself.

What is left is that an arbiter which lost its disk can give one rank to two states. No replica holds the first, so
only its writer can be fooled, into thinking "my CAS won rank r, and r is committed". Each replica in the map says
`since` which map it has forgotten nothing, and a writer in doubt trusts its own CAS only if that has not changed.

**That was too simple, four times.** Millions of seeds passed, and then readers who were asked only to lose a write found
four ways, each in minutes, and each from a rank given twice. `since` rises when a replica is activated, which a writer
one map behind has not seen. A damaged head makes an active arbiter forget too. And "no replica holds the first" is false
if a disk from just before a repair, or a rejoin, comes back with a stamp that is still good. Now a writer trusts its rank
only if the arbiter is active and no `since` of the partition has risen, and the mender stamps before a replica that
forgot votes again. (The next reader found that fix incomplete: a box could miss those stamps and vote all the same.)
Option 2 would have made all of these impossible. We dropped it for a cost that we could count, against a risk that we
could not, and it is the first thing that we would now build.

**What else went.**

- The epoch and the map that servers see are in the box's volatile memory. A restarted box is therefore closed until
  a mender opens it, and nobody can act on an old disk's map, shelf or lease table.
- A box with a bad stamp is formatted whole. An image copied from a running box is not even consistent with itself.
- Whenever a box connects anew, the mender holds a new election and starts its jobs afresh. That replaces every "void
  if anything changed" check. The price: a box that restarts every second or two starves long rebuilds.
- The mender holds one lease slot on each box, so reading a label and writing it is atomic without any CAS protocol.
- Arrays of slots have fixed places, with room for twice a box's share. A rebuild never needs a long run of free heap.

**What it buys.** Levelling compares ranks, and those are in the hints. So a box that comes back with its own disk is
checked by reading three arrays in bulk, and only buckets that changed while it was away cost a record read.

**What a million seeds added.** Twice, two different maps got the same version. A box was rolled back to just before a
term's first stamp had been noted anywhere else, while the only other holder of that term's map was out. Now that stamp is
noted on the other boxes and in the catalog before the map is shown.

**What overriding promises costs.** It is safe only for a replica that does not vote, and twice the code let one vote
too soon: a repair was tried again after its swap had landed, and a pair resumed under a deposed leader's last step. A
million seeds hit neither. Both turned up when we wrote scripts for rules that no test could break, and the audit now
checks the rule itself at every swap.

**Who gives a box up.** A damaged bucket may need the copy on a box that is away. We first gave that copy up after the
rebuild delay, then only if the box was also being drained. The second still lost a bucket in 17 of a million seeds, each
time to a box that came back. Now only an operator does, with `--lost`. The price: until then, one damaged bucket keeps its
whole partition at two replicas.

**A wrong guess.** We first made the election one round: read the labels, write the new map. Holding the slot makes
that atomic on each box, but not across them: a leader that loses one box between its read and its write can leave a
stale map with a high term on the other. The term must be raised on a majority first.

## Its pace

**Problem.** On 24 machines a rebuild did 540 keys a second, and the last keys served 119 s after a power loss. A
partition was read 1,024 slots at a time, 64 buckets were raised at a time, and each stage waited for the one before.

**Tried.** Seconds to rebuild a lost box on three others, over loopback, one run each on a busy machine:

| | 225,000 keys of 1.5 KB, 10 ms of round trip added | 450,000, none added | 2.25 million of 32 B, none added |
|---|---|---|---|
| up to 16 partitions side by side, by the round trip (6701f4a) | 14.2 | 6.1 | 18.2 |
| one window of 0.5 to 8 MiB for all surveys and buckets (chosen; a draft of 7c4e59b) | 6.4 | 4.7 | 15.9 |

Counting partitions and buckets bounded neither memory nor the queue at a box, since a bucket may hold 32 bytes or
megabytes. The window counts bytes: a head tells its record's size, and a bucket whose values turn out larger goes back
in the queue with its true size. The window follows the round trip that the chairs saw *before* the levelling began, or it
would grow on its own queueing. Each bucket is still one step that hears all three replicas anew, so the argument above
is untouched. On six machines under load, 8 MiB rebuilt 33,000 keys a second and 32 MiB 55,000, with the same p99 for the
servers, so the limit is now 16 MiB.

**Wrong guesses.**

- Refilling one box on those machines stayed at 21,000 keys a second whatever the window. We blamed the mender's supply
  of space. A bare TCP stream between that pair of machines carried 46 MB/s. So partitions now take turns in the window,
  which spreads a rebuild over many paths. A refill has only one.
- After a power loss, 2 million keys still took 27 s. Every round ended in an error: a step that had to wait for space
  was given up by the rule that refuses calls early when their partition has no votes (fixed in b52cd2b).

**Not solved.** Without a network's delay the mender's one thread is the limit, at 4 to 8 µs a key, nearly half of it in
the kernel. Only more threads or more menders would change that.
