# `EXEC` ran unguarded after a `WATCH` that was too large

**Who found it.** An independent test that followed other stores' reports.

**How it showed.** A `WATCH` of 200,000 keys was refused, and the `EXEC` behind it overwrote another client's write.

**Cause.** The parser skips a request that is too large, and forgot its name with its words. So the transaction never learnt that a `WATCH` had failed.

**Fix.** Such a `WATCH` gets an error of its own, by which both the transaction and a full backlog know it. No other name matters: `MULTI`, `EXEC` and `DISCARD` have one word.

**Test.** `exec_does_nothing_after_a_watch_that_was_too_large`.

**Cost.** None.
