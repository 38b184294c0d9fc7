# A key was refused for two boxes of another key (partly open)

**How it showed.** Two boxes of a transaction's anchor went out while it ran. Its other keys, whose boxes were all up, were refused until those were back. No server had died.

**Cause.** Only the decision says what a key with an intent holds, and it is in the anchor's bucket. The coordinator asked there even when it had sent no commit.

**Fix.** A coordinator that knows that no commit of its own can take effect discards its intents at once. The model has that, and fails if a coordinator in doubt does it too.
It gives up only at its deadline, or once it finds those boxes down, so whoever waits for the decision meanwhile also looks now and then whether the intent is still there. A call that began well after the transaction, with as long a timeout, is then served.
Test: `a_transaction_that_has_sent_no_commit_frees_its_other_keys`. It costs a few reads while the anchor is silent, and no call is refused early while the coordinator may still be running.

**Open.** The commit was on its way when the boxes went, or the coordinator is dead too. Test, expected to fail: `a_commit_in_doubt_frees_its_other_keys`.

**No design avoids it for every fault.** Let two keys be on separate triples, cut the pool between those, and kill the coordinator. If both keys are served, each side judges the transaction by
its own boxes, and both must judge alike. Before the first write both say "not done", and after the last "done". Each write reaches one side only, so after some write they differ.
So one side must refuse. This is the blocking of atomic commit.

**Two designs would avoid it for two boxes.** Both were worked out on paper only. Each changes how every transaction is decided, and a mistake there tears transactions, so the refusal stays.

| design | price |
|---|---|
| Agree on the decision on five boxes, so that any three can read or abort it. | A second kind of agreement beside buckets, with its own recovery, moves and repair. Five flushes for three. |
| Let a commit win in any of the transaction's buckets, and an abort only once it has fenced them all. A living coordinator can then finish wherever it reaches. | Every get that meets an intent must wait. After a coordinator's death, two boxes of *any* of its keys block all the others. |

A coordinator in doubt cannot simply apply its intents elsewhere: somebody may have aborted it just before the boxes went.
 The model fails if it does (`AppliesInDoubt`), and also if it discards them.

## The argument, attacked

The proof holds. It does not even need a cut: a side cannot tell one from the death of the other side and of the coordinator. Nor does it need separate triples, but only a majority of each key's boxes that share no box.
Two things follow that the table above misses.

- **In a pool of four boxes no design avoids it even for two boxes.** Let one key be on boxes 1, 2 and 3, and the other on 2, 3 and 4. Boxes 1 and 2 must serve the first key alone, and boxes 3 and 4 the second.
  Those are the two sides. So the first design needs five boxes, and four would keep the exception.
- **The second design's price cannot be avoided.** Let a living coordinator be cut off together with the second key, while a write to the first is on its way. Suppose that the first key is served without them, as it is today.
  Then some write turns its side from "not done" to "done". The coordinator cannot know whether that one has arrived, so it cannot serve the second key.
  A design thus either refuses when two boxes go under a living coordinator, or refuses for *any* key's two boxes once the coordinator is gone too.

Three cheaper ways were looked at, and each gives a wrong answer.

| way | what breaks it |
|---|---|
| Believe the anchor's one box that is left. | If it has the commit, the two others may have changed the view and aborted. If it lacks it, they may have committed. |
| Let the other keys' intents vote: commit if all are still there. | Whoever has aborted at the anchor may have written the anchor's key since, and need not have touched another. |
| Copy the decision beside each key before the answer. | The boxes can go between the commit and the copy. That is the very case that is open. |

So with five or more boxes, as in the test, the refusal is not shown to be unavoidable. Agreement on five boxes would avoid it, and has not been built.

## A second attack

**Verdict: the promise as it is worded cannot be kept, in a pool of four or more boxes. The test's own case can be cured, but only by breaking that promise in another.**

These ways round the proof were looked for, and none works.

| way round | why it fails |
|---|---|
| A side tosses a coin, or writes before it answers. | The two sides run apart, so every outcome that one can reach must be the only one that the other can. The proof then goes through as it is. |
| A deadline after which both sides abort, with perfect clocks. | A commit before the deadline must reach both sides, and the last write of it reaches one. |
| A mender or another server as a witness. | It is on one side of the cut, or dead. |
| First move both keys onto one triple. | The end of that move has the [same gap](a-move-costs-a-vote.md#the-last-moment-cannot-be-closed). |
| Serve only gets of the other key. | A get must say which of the two values it has. |

Two claims above go too far.

- The one about four boxes needs the coordinator's death too. While that lives, the second design serves it.
- "A design thus either refuses … or refuses …" does not hold for agreement on five boxes, which does neither while only two boxes are out. That design drops the supposition that the first key is served by two of its own boxes alone.

What does hold is this. In the test, the two boxes that are out may only be cut off, with a server beside them. If they serve the anchor by themselves, they say "done" if the copy of the commit has arrived, and otherwise "not done".
Nobody on the other side knows which. So **any design that passes the test refuses the anchor, in some state, beside two of its own sound boxes.** Today that never happens. Five boxes would refuse it when
one of its own and the two others are out. That is rarer, three boxes for two, but it is a trade and no cure.
