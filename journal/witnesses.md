# Witnesses: telling an old disk while the third box is out

## The problem

A key lives on A, B and C. A write is acknowledged by A and B while C is out. Then B goes, C returns, and A starts on an image from before the write. A and C agree, and both are wrong.
If A had its right disk, the same two boxes would have to serve. Nothing on A tells the cases apart, for whatever is written there goes back with the image.

Format 5 guessed. The mender stamped each box ten times a second, and believed a disk if it had seen that box go down. Each image that slipped through added a mechanism:
hearings, accusations, notes on holders, and a third box that was set aside and compared ([the whole history](bugs/old-disk-is-believed.md)). It still erred both ways.
A young image lost writes. And sound disks were refused until an operator came, after something as plain as a power failure that took two seconds. Seven known issues had this cause.

That entry proves that no design serves from any two boxes, safely, with nothing else in reach. So something else must be in reach, and the question is what.

## The options

| option | an old disk | price |
|---|---|---|
| Go on guessing from timing | Some lose writes. | False doubts, and one more rule for each case. |
| Believe every restarted disk | Any loses writes while a box is out. | It breaks promise 6. |
| Always wait for the third box | It is safe. | A pool that loses one box in a power failure stays down. |
| Keep a counter in etcd | It is safe. | Calls would need etcd whenever a box is out. |
| **Keep a counter on other boxes** | It is safe. | A small pool needs one more box, of 1 MiB. While a replica is out, a key needs most witnesses of its holders. |

The last needs only the four verbs, no clock, and no mender on a call's path. It narrows the promise of service, so the lists are chosen such that neither two data boxes nor one rack cost a key that has two replicas in reach.

**A journal under the box is ruled out.** A prototype gave 2.2 times the SETs on a disk: 10.6 thousand a second against 4.8, with 50 clients on three busy cores. But a journal is a log, and its replay is recovery code.
The project's owner has decided that boxes stay passive: four verbs, and no lock, log or recovery code. Witnesses keep to that. A note is a word that others swap.

## The design

[ARCHITECTURE.md](../docs/design/old-disks.md#witnesses) has the rules, and [`witness.rs`](../crates/protocol/src/witness.rs) is their code. In short: an answer that rests on two boxes first raises a counter on each, and has a majority of
its witnesses note that. A new connection reads the notes and then the counter. The two majorities meet, so an image that lacks the answer is behind some note.

By count, a call costs nothing more while three replicas keep up. With one out or late it takes three more round trips, which a server's calls share, and a write one more for its commit note. A new lease takes two, where it could wait half a second. None of this has been timed.

Eight outages with no old disk were played on real processes. With a witness-only box, keys served again after 0.2 to 0.8 s in all of them. Three bare boxes were refused in seven.

### Where the code differs from the first plan

| planned | built | why |
|---|---|---|
| A disk that fails catches up, and its notch is then lifted above the notes. | It is formatted, and the map begins a new series, which is part of each checksum. | Formatting an old disk was there already, with its vetting of the other two. A series voids all notes at once, also on witnesses that are out. |
| The notch holds the number of its list. | The mender shows the joint map on the box, runs grace, secures with both lists, and then settles. | Grace already ends the steps of an earlier map. |
| Any node fills a missing note. | Only the mender does, with a notch that it read after it saw the gap. | A server's notch may be from before the witness was emptied. |
| A lease passes or does not. | A failed one is dropped, and an unchecked one counts among three. | A pool whose three boxes are up serves with no witness. |
| A pool must ask to do without witnesses. | Three bare boxes have lists of two. A box that has not restarted passes by the notes in reach. | Otherwise the loss of any box would stop such a pool. |
| A label is secured if a bare majority has it. | Each is secured, and a majority counts if it is firm. | One rule serves promises, maps and elections. |

A commit note has come to mean "committed and secured", and lies on both holders. That replaced the holder's note.
Stamps, the watch, asides, levelling, hearings and accusations are deleted, and with them `drop-copy` and `--require-third`. `recover-map` vouches for no disk alone, for `trust-disk` does that.

## What the models found

Three models run these rules: the bucket's, the map's, and a new one of a single notch. The rules of the check, of securing, of the joint list and of the list of two held. Four counter-examples were found in what surrounds them.

1. **A lone state was spread.** A state is on its primary alone, and has not been answered. The primary goes back, and rightly passes. A late copy then puts the state on C, while A and B begin a view without it.
   A catch-up or the scrub took it for committed, and raised a second replica to it, for a raise ignores promises. A reader answered from it, and the new view then overwrote it.
   *Repair:* a belief begins a generation, and a state of an older generation that has one holder is made again, and not raised to (`Heard::may_raise_to`).
2. **A move spread it too,** through the catch-up of the incoming replica. *Repair:* that also makes the state again first.
3. **Mending a damaged notch failed an intact disk.** The mender wrote the highest notch that it had read of, while a higher raise was still on its way to the witnesses.
   *Repair:* it notes that value, and then writes the highest that the box can have reached (`Notch::ceiling`).
4. **A new series began twice.** The box went back after the first beginning, and a second session gave it notch 0, under notes that were higher.
   *Repair:* the mender adopts the highest note (`Check::adopt`), and settles the list only when enough witnesses have theirs.

A fifth came from reading. A replica with any higher rank counted as a holder of a state, though a later view need not descend from it. Only ranks of the state's own view count.
Likewise a gateway's watermark took a seq for one that it had seen, though a later view can give it again if its state was never secured. It covers no later view.

The notch's searches have up to three servers and the mender, and up to 5 million worlds each. Fourteen mistakes in the order of verbs each break a promise there.
Exhaustive searches of an unnoticed old disk beside a move or a restart did not end. A random walk of half a million worlds with a move passed.

## What the simulator found

These were needless refusals or quarantines.

- A new mender quarantined a sound, restarted replica beside a damaged one, only because its own lease was unchecked. It waits.
- In a bare pool, a box whose disk hung came into reach with each new connection, and made the other two unchecked. A pass holds while a witness is asked again.
- A drain left the votes to a majority that had not passed, so no term could begin. Voters change only to one that has.
- A writer that died with its answer took its commit note along, and the key was unreadable beside a full box. The note lands before the answer.
- Witnesses may be drained while their box is out, and the random search found one that could then never pass. Keeping the drained box would stop drains during any outage. So the mender begins a new series for such a box, once none of its replicas waits to be believed.
- A list is settled once most of its witnesses have notes. If one of those was emptied before the rest were filled, a new mender could neither pass the box nor fill them. Such a box gets a new series too. Eight of the fifteen seeds that failed in one search of 10,000 were this.
- A get beside a primary that had lost the state went round for ever. It calls the mender.
- A mere reconnection of the third box had two replicas believed, which costs a generation. A box is out only once an attempt to reach it has failed.

Two were worse. A mender whose session ended while it shut a box left the servers' leases in place through the format. And after `recover-map`, replicas that had been left behind got in while the boxes of their heirs were between two sessions.

## What the fault runs found

Single puts were refused after their whole timeout, while all other calls took under 100 ms. At first we blamed a busy machine. But a put that another has absorbed is answered by a task of its own, once the other's state is secured.
When a later view has begun, that state has too few holders for good, and the task kept trying it. It queues the put again. The simulator missed this, probably because it lets calls be refused during a storm.

## Limits

- **Two disks that go back at once:** two replicas, or a box and one of its witnesses within a tick. So witness-only boxes on the data boxes' own machines expose a restored file, and may miss a restored machine.
- **A connection that outlives the rollback,** as when a virtual machine goes back with its memory, or bytes change behind an RDMA card. A pass lasts as long as its connection, so that is noticed at the next check:
  a new lease, a node that wakes after 3 s, or the mender's tick. The model loses a write to this fault (`ConnectionSurvives`).
- **Three bare boxes** miss a disk that goes back without a restart while another box is out, for it passes by the notes in reach. And if all restart and one is empty, the other two wait for `trust-disk`, where format 5 served.
- **A medium that forgets one write** is no image of one instant, and its notch may be current. The [twins' rules](bugs/primary-gives-a-rank-twice.md) deal with it while the other two boxes are in reach.
- **With a replica and most of a holder's witnesses out, calls are refused.** The proof above leaves no other safe answer.
- **A restore of all boxes must include the witness-only ones,** or empty them. To a witness that has stayed, it is three old disks.
