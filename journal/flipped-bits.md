# One flipped bit is undone in place

**Problem.** One flipped bit and one restart could need an operator. Readers forced seeds to exactly one flip, and 5% of them ended in `salvage`:
242 with the flip in a head, and 107 with it in a record.

- A swap writes the summary before its CAS on the head. If the head has just flipped, the CAS loses, and the summary shows a rank that never existed.
  A restarted replica is never believed against that.
- Only the summary told which bit of a head had flipped. Once it was overwritten, a sweep freed the record.
- A flip in the only copy of a state leaves no way to tell whether that state was committed on a disk that has since gone back.

All three are of one kind: the protocol reasoned about what a replica *might* have held, although the bytes still said what it did hold.

| option | why not |
|---|---|
| Write the summary after the head's CAS | The verbs of a frame are not conditional, so the loser's summary lands all the same. Waiting for the answer costs a round trip for each write. |
| Let catching up try the 64 neighbours of a head | The readers' trial: 242 cases became 0. But the check was a hash, so one flipped head in 130 has a second neighbour, and a sweep must keep all. It does nothing for records. |
| Correct flips on every read, as ECC memory does | Servers would pay for searches, and each CAS would need two words for one head. |
| **The mender restores the bytes** | Chosen. |

**What was built.** A head's check is now a CRC of distance six in place of a hash of the same 14 bits, so a flipped head has exactly one sound neighbour.
In a header or a value the mender tries each bit against the 64-bit checksum. It then flips the bit back by a CAS. A sweep looks through one flip in the same way, so what a
restored record points to is still there.

**Why it is safe.** The model has always let damage heal at any moment, so restoring adds no state to it. It checks two new things. With only flips, catching
up never gets to a quarantine (`old-disk-flips`, `move-flips`). And restoring a *quarantined* replica loses a write (`restore-after-quarantine` in `planted/rules.toml`).
The simulator now fails any run that quarantines a replica for single flips.

**A wrong guess.** We meant to restore only as a last resort. But a repair begins with a quarantine, which cannot be undone, and a restart in the middle of that repair can still
need an operator. So restoring comes first.

**Another.** Values were first examined one after another. In a bucket of some dozens that outlasted the step, and the replica stayed damaged for good.

**A third.** Every reader looked through one flipped bit in a list of pieces. So nobody noticed it, nothing mended it, and a second flip, however much later, cost the list:
15 seeds in a million. Now only a sweep looks through it. To everybody else it is damage like any other, which the mender restores.

**Limits.** The search costs the square of the length, so it stops at 8 KiB. A larger value that has a flip in its only copy is treated as before: if that
state may have been committed, its bucket answers with an error. No record backs a folded head, so one word of noise in two million has a sound folded neighbour. It is
believed only if its generation has begun, which rules out about 999 in 1,000 of those in a young pool.

Beside this, a value is now read behind a damaged or quarantined head. Gets used to answer `CORRUPT` for good where `check` and `salvage` could read the value, and so saw nothing lost.
