# A model that does not follow its steps

**Problem.** The first model gave each running step a place in the state, with what it had heard so far. Two steps and three
writes, with no fault, made 1.9 million states. One step and one move made 10 million. A move together with a fault was out of reach.

**The idea.** A step may wait for any time, and may ignore what it has heard. So it does not matter which step has heard what, only what
*could* have been heard. The model keeps what each replica has held under each map, and lets a step decide on any mixture of that.
Under views, that took the three writes down to 3,033 states. Under rounds, only swaps that have been sent have a place.

## What makes rounds small enough

Two rivals with a calm, an old disk and a belief did not end in 25 s, and random walks of 1.5 million worlds missed three faults that we knew of. These helped:

- **Each world asks what a step would commit that was left alone in it.** That checks progress, and shows a fork up to six actions early.
  One that took 370,196 worlds to find takes 389, because the search itself then needs no round after the first.
- **A mark is knowledge, not a word.** A vote that took part in a commit may be heard as decided or not, each time. That covers late, torn and lost marks at no cost in worlds.
- **Fences that nothing waits for are left out, and a seal that changes nothing is no action.** With fewer late swaps too, a move went from 151,166 worlds to 24,813.
- **A state without rivals is proposed as firm,** in the searches that are about the map. That saves half to two thirds.

## What it found in the first rules of rounds

Each lost a write with one medium that lies. The first, third and fifth were found by reading, and then confirmed.

| The rule | The schedule | The repair |
|---|---|---|
| A pair that agrees in round 0 advances without a seal. | One of the pair goes back, and helps a rival to be firm in the same round. The two intact replicas then cannot serve without it. | A pair always seals. |
| The same. | A step hears a firm vote on a box that then goes back. The three commit a rival in a calm. The step advances with its lone firm vote. | The same. |
| A tie goes to the first position. | X lands on B, which goes back and takes Y. Only then does X land on C, and its author has three calm votes. A is out, and the pair takes Y. | After a reboot, Y is of a later generation, so a tie goes to the earlier. If the box kept its memory, only time tells them apart: see `Flaw::CalmIsOld`. |
| Three calm votes commit in any round. | The same in round 1, where both rivals are of one generation. | Only round 0 commits so. |
| A parent is frozen if three fenced replicas are at rest. | One has forgotten an old step's proposal, which a new step is about to give to the others. | A parent is frozen by a write. |

It also showed two duties of the mender. A replica is secured before it is activated, or an heir that goes back loses what its predecessor had sealed.
And a catch-up hears every prompt replica, or a move away from the only one that remembers a state loses it.

**A wrong guess.** For the first fault, we thought it enough that three replicas seal when they see two firm states. The model answered with the second.

**Removing rules** (`planted/rules.toml`) also shows which ones safety does not need. Those marked `harmless` repeat another check, or save needless work.
