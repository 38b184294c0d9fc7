# Successive scripts on a key get different microseconds

**The problem.** A limiter notes each request in a hash, under the microsecond that `TIME` gives its script. With a limit of 10 it admitted 200 of 200, and Valkey 10. An independent test found that.
`TIME` had whole milliseconds, and all scripts of a batch shared one reading.

**Options.** Only the last was built, so the others are argued.

| option | verdict |
|---|---|
| Read the clock in microseconds, once for each script | Two gateways can still tell the same microsecond, and the one whose clock is behind tells an earlier one. |
| Make the microseconds from the key's version | They differ, but fall when a slower gateway comes next, and wrap within a millisecond. |
| Wait out the tolerance before the commit | Two seconds for each script. |
| Keep the last time in a word of scratch space | It takes a CAS on a quorum beside each swap, and a second agreement on which of them counts. |
| Keep it in each key's entry | A delete loses it, and the limiter's key is deleted or expires all the time. |
| **Keep it in the bucket's state** | The swap that orders two scripts also orders their times. |

**The design.** A **stamp** is 8 bytes after a header's entries, and is there only while it counts. A field in every header would cost each of 2 billion keys for what few use.

- An update is told its clock's microsecond, or the stamp plus one if that is later. Each call of a batch, and each script of a `MULTI` or a folded pipeline, counts as an update. Within one script the time stands still, as in Valkey.
  Valkey 9 also tells all scripts of one `MULTI` the same time. We do not, for a limiter in a client's atomic pipeline would fail as above.
- Any write carries the stamp on until it is older than the tolerance. So a delete leaves a record in an empty bucket, which the reaper folds. A split gives the stamp to the child.
- A stamp that is ahead by more than the tolerance comes from a clock that was wrong. To follow it would tell a wrong time, and to refuse until it has passed could take hours. It is dropped, as Redis's `TIME` goes back with its clock.
- A stamp raises the time that is told, and from which a time to live counts. Keys expire by the earliest clock, as before, so none goes sooner.
- A transaction reads the stamps with the intents that close its keys, for a script that only reads changes no version. It leaves its own with its last intents, so it is there before any key opens.
- The clock itself is read in microseconds too. With whole milliseconds, a plain `TIME` would fall behind what a script has just been told.

**Scripts that only read.** They could leave no stamp, and keep their one round trip more. But a script that returns the time as an id would then repeat it across gateways, and a slower gateway would tell an earlier one.
So they write, from the reserve for deletes. On a hot key they did so already. Across tags they take intents, and a slow `EVAL_RO` runs a second time. `TTL` needs no microsecond, and writes nothing.

**What is left.** Scripts with no key, and `TIME` by itself, go by their gateway's clock alone. A `salvage` drops the stamp.
