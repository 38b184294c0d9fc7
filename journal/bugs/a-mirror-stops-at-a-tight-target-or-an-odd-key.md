# A mirror stops for good at a tight target, or at one odd key

**Who found it.** Independent tests of `mirror`.

**How it showed.** It exited when a filling target refused only the `EXEC`. It sent a first copy again for ever that would have fitted in parts. It exited at a deadline in the year 9999, and at a stream whose last id had been set below a pending one, and named no key.

**Cause.** An `EXECABORT` was judged by its first word. A server counts a queued transaction against its memory. A gateway takes deadlines up to 6429, and an import up to 10889. A pending id gets a stand-in entry, and `XSETID` cannot go below one that was deleted.

**Fix.** `EXECABORT` is judged by its reason. A large transaction that meets `OOM` goes in parts. A second pool gets the latest deadline that it takes. Pending ids above the last id are made first, while a trim can still remove their entries. A refused command is named with its key.

**What it costs.** A first copy to a target that is really too small now leaves it of no one instant. A command that Redis or Valkey refuses still ends the mirror.

**Tests.** Those of `moving/tight_targets.rs`, and `a_discarded_transaction_is_judged_by_its_reason`.
