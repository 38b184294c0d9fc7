# A bucket behind a register

**Problem.** Fourteen files of `client` and `mender` imported `commit`, `secure`, `twin`, `title` or `write`, and put their rules together
themselves. A get, the quick get, a scan, a false condition and an absorbed put each spelled out when a state may be answered from, and
several bugs were one of them leaving a rule out. Nor could another agreement be tried without rewriting all of them.

**Chosen.** Those modules are private, and `replica::register` has the few calls that the others need. Only it makes a `Committed`.
The quick get and the scan had one rule twice, which is `known_committed`. `Server::glance` took a count of followers; `Server::known_committed` takes a `Recency`.

**That nothing changed.** The search prints the sum of its seeds' digests, which cover every verb, every answer and the time of each.
The same machine built 0f18815 with that one line added, and then the move on top of it:

| seeds | before | after |
|---|---|---|
| 0 to 100 | `714753fe38d61ceb` | the same |
| 100 to 1,000 | `362580a1840fdf6f` | the same |
| 1,000 to 2,500 | `9a06b26efaaeead0` | the same |
| the first 500 of sectors | `85523e25c2c8b464` | the same |

Speed was not measured. Scripts have no digest, and were only run.

**What did not fit the plan.**

- `propose` was to end in a commit. But between the race and the copies a batch must withdraw its claim and wait for the batch before it. So `Won` is a won race, and `Won::commit` may still end in doubt.
- `Won::commit` keeps two closures. The next batch starts, and the calls are answered, while the last copy is on its way. To return those as outcomes takes a generator written by hand, or a task for each write.
- A `Committed` is not yet an answer: `confirm` follows the read of the value, as it did. To confirm first would be harder to forget, but changes the order of verbs.
- The mender's `scrub`, `wreck` and `admin` still read single replicas through `Step`, and `rewrite` keeps a record's promise. They mend bytes, and decide no answer.
