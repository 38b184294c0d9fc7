# A write beside a lost box

**Problem.** With a box out, a write [seals](../crates/replica/src/seal.rs) twice, and each seal raised a notch, noted it and asked once more. Among busy servers each of those CASes
first guessed wrong. The p99 was twice that of the agreement before, and half of the fault runs refused contended calls.

Median round trips of a put in the simulator, from `ppool-sim crowd --one-out`, two seeds each. Each exchange waits for the slower of two boxes, so the figures are about 1.15 times the count.

| | one server | ten servers, spread keys |
|---|---|---|
| before | 11.4 | 15.4 |
| the raise in the swap's frame, seven guesses for each CAS, and no wait for the marks | 8.1 | 9.9 |
| the same with that wait (taken) | 9 | 11 |

The raise and the guesses were not timed apart. A lone server sends no guesses, so its column shows the raise alone.

- **The raise follows the swap in its frame.** It must not be durable first, or an image could have the notch and lack the swap. The flush of a CAS may be grouped, so the contract has
  a barrier: an explicit flush is complete before any later CAS. A box over TCP did that already. It costs a card a fence, so there the gain is small.
- **Guesses.** A node that has lately met other raises sends CASes for the next six values too, the highest first, so that one wins. With hundreds of servers they will mostly miss, and cost only their atomics.
- **Wrong guess: the wait for the marks only serves full boxes.** Without it three scripts failed. When one of the pair goes back and the other's record is damaged, the mark is the last evidence of the write.
- **Not built: one seal.** Two states can then be firm in one round, and a pair cannot tell which was committed. A third round only moves the tie. A firm vote that names its partner's page might order
  the two, but changes the format and needs the model.
