# The audit of activations

## The problem

The simulator had a rule that a mender waits for both witnesses before it activates a restarted replica. It had two forms.

1. For each partition: the mender, or the workers, have reached both witnesses since the box started.
2. The same, but only for the first replica of a disk under each boot. That came with [a fix](bugs/one-partition-vouches-for-an-old-disk.md), to end a false alarm.

The second let one replica vouch for the disk, which is the very mistake that the fix removed. With the fix taken out and a change of menders, the first objected, and the second let a stale get pass.
Under one mender both missed it, for they asked whether any verb had reached a witness, and not whether its note was read. Both ran only in seeds that began with three bare boxes, and in no script.
The search never drew the pools that had the bug.

## The options

| option | why not, or why |
|---|---|
| Go back to the first form. | It misses the bug under one mender, and has false alarms. |
| Only the invariant: a replica that becomes active holds every state that was answered with its help, unless it is trusted. | It is silent while the disk happens to be sound. Both forms objected then too, so it would be weaker in most seeds. |
| **The invariant on the disk that is there, and on any that might have been.** | See below. |

## The rule

[`activations.rs`](../crates/sim/src/audit/activations.rs) is added by `Pool::new`, so no seed or script is without it. It judges each label that makes a replica active.

- **Answers.** When a caller is told of a version, or a put is acknowledged, each box that has that state durably is noted as a helper. A helper's replica must still hold it.
  It is excused only if both other replicas hold it, for an answer from all three raises no notch.
- **Exposed disks.** Many scripts call a server directly, and a delete has no version. But whatever two boxes answered has been noted. So if the notes on the disks, in reach or not, expose a disk when a mender finds it,
  each of its replicas must hold all that another had at that moment.
- **Any disk.** The replica's ranges have all been finished by workers that had reached both other replicas since the box started. Or one mender has since read sound notes from more than half of the seats.
  Or all replicas of that box have been active under this boot, or an operator has vouched for the disk by `trust-disk`, `recover-map` or `restore`.
- **Trust.** A map may mark a replica as trusted only if the word of `trust-disk` was on its box under that boot, the replica is a blank one, an operator has rewritten the map, or an election that counted a trusted disk skips maps.
  The first version believed the mark itself. A review found that a mender which trusts a disk by mistake would then pass, where both earlier forms had asked for the operator's word.

## Why it is stricter than both

| | first form | second form | now |
|---|---|---|---|
| Where it runs | seeds that begin with three bare boxes | the same | every seed and script |
| Which boxes | those from the start, with two witnesses | the same | all, with any list |
| Which replicas | each | a disk's first | each |
| What counts as a check | any verb on each witness | the same | a read of that box's note, which was sound, by one mender |
| A replica that lacks an answer | not looked at | not looked at | fails the run |

Take an activation that an earlier form refused. The mender had not reached some witness since the box started, and nor had the workers. The third rule lets it pass in only these cases:

1. An earlier mender had read both notes under this boot. That was the false alarm behind the second form, in seed 130,045,858.
2. The replica caught up beside both other replicas, and the witness that was out has none. That was the false alarm of seed 140,017,810.
3. All replicas of the box had been active under this boot, or it had none, so each had been judged.
4. An operator had vouched for the disk. The earlier forms excused `trust-disk` too, and no seed of theirs ran the other two commands.

In each the disk cannot lack an answer, and in each the first two rules still look at its bytes. So nothing wrong that either form refused gets through.

The rule for elections in `labels.rs` stays. It now counts seats, and runs in each seed without a witness-only box.

## What it catches

With the fix of that bug taken out, both scripts `no_replica_vouches_for_the_rest_of_its_disk…` fail by this audit alone, for nobody reads in them. One has a single mender, and one a change of menders.
The bug is planted as `one-replica-vouches-for-its-disk`.

**Wrong guesses.** The invariant does not hold to the letter: a disk may go back past a write that all three boxes had, and rightly pass. And the first version refused eight scripts of `recover-map`, whose new series take disks on the operator's word.
