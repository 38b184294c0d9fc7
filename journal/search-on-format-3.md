# What the search found in format 3

## The problem
The [stronger search](stronger-search.md) was written against format 2. Its rules had to be translated without being weakened.
On the first build that it could run, 229 of 2,000 seeds failed. None of the failures, then or later, was a wrong answer.

## How the audit was translated
- It reads the map's fields, and calls none of the protocol's rules. A bug in those must not blind it.
- A state counts as committed once it is durable at two positions of the newest staged map. A position that is moving needs both its replicas.
- No rank is given twice, and that can no longer be waived.
- The first state of a generation does not name its base, so the ledger allows each lower state with the seq before it.
- `audit/quarantine.rs` is new. A sound replica may be quarantined only while it catches up beside a damaged one, and only if that one
  shows a later state, or no stamp can be believed. Such a run ends in `salvage`.

Four rules of the protocol were removed by hand. The first seeds to fail were 206 (any two positions are a quorum), 7 (catch-up passes
every bucket), 19 (a view change needs no promises) and 0 (a restart begins no generation).

## Bugs in the product
The seeds are those of the build on which each was found.

| seed | bug |
|---|---|
| 124 | A box that reconnected got an older map than the one that its last session had been counted for. |
| 257 | A term that had lost its majority came back to life, and made a second map of one version. |
| 1758 | An old disk passed its vetting when the mender had no lease yet, and so had read nothing. |
| 3120 | A sweep freed values that a writer had just passed on from a record that was damaged in between. |
| 3307 | A move was begun and abandoned for ever, beside a replica that could catch up only without one. |
| 2241 | A flipped bit passed for another release's format, and kept a box out. |
| 43 | A write-off was never seen to be done, if the box had new replicas by then. |
| 48351 | After one drought, the scrub never looked for room again. |
| 35967 | Salvage began again each time that it ran out of room. |
| 2119 | A reserve was given back before the delete that had asked for it could use it. |
| 14032 | A lack of room beside one damaged replica was reported as corruption. |

## What the search no longer demands
- Service from a position whose move has its incoming box out, until a mender has abandoned the move. One seed waited 8 s with a mender running.
- That a restarted replica gets in while the third box answers, has no room, and meta is dead.
- That a get which has to write is served once the reserves are gone and meta is dead.
- That a pool heals under `--require-third` beside a lost disk or lost stamps, before an operator has dropped the flag.
- That damage on one box beside restarts never needs salvage. It did in 7% of seeds, most of them with `--require-third`. The first design healed some of those.
  For [single flipped bits](flipped-bits.md) this is now demanded again.
- Service under a map that a dying mender showed without raising the epoch.
- Catching up with a bucket that takes a tenth of a box, or salvage on a full box, before an operator has deleted keys.
- That a copy is kept which is only on an abandoned incoming replica, or in an array that an old disk brought back after it was given up.

## Result
Seeds 0 to 99,999 passed at f3df24d with nothing waived. The fixes were made on those same seeds, and that flattered us: a million
fresh ones, with a stricter audit, had 43 failures. [earlier-test-runs.md](earlier-test-runs.md#a-million-seeds) lists them. Of the next 40,000,
one failed: in 107299 a sweep freed what a damaged head named, just as the mender quarantined it. That is fixed too.
