# The order of verbs

**Problem.** The contract with a box said that a connection's verbs take effect in order. Over TCP they do. An RDMA card lets a write or a CAS pass an
earlier read or CAS, runs a read again after a lost packet, and cannot revoke anybody by itself. Reading every use of a `Link` found four places that counted on more:

| place | what could happen on a card | now |
|---|---|---|
| acknowledging an epoch | A swap that its step had given up lands after grace. | a fence |
| giving a segment back | A sweep frees a record whose swap is yet to land. | a fence |
| revoking | Grace waited for its last revocation only, and a sweep for none. | `board::revoke` waits for all |
| raising a box's level | The write is lost to the CAS that mends that word. | a CAS |

**Options.** Fencing every write and CAS needs no thought, but costs a card a round trip for each swap in a frame. Named operations that hide
the verbs would need one name for nearly every caller. So `Link` got one more verb, the fence, and [`wire.rs`](../crates/fabric/src/wire.rs) got the weaker contract.
Neither a get nor a put asks for a fence.

**Flushes are the transport's business.** "Read the head, then flush it" can return a head that was never flushed, if the read runs again. No caller should have to know that.
So the contract still says that a verb's flush covers what the verb returned, and [`card.rs`](../crates/fabric/src/card.rs) keeps it, by putting all such flushes of a frame
behind one fence. That file has no I/O, so the simulator's card and the real transport run the same requests.

**What the simulator showed.** A third of the seeds have cards. None of the first 1,500 of those failed. Each rule has a planted bug:

| without | found by |
|---|---|
| the fence between a record's flush and its CAS | the search, at once |
| waiting for revocations | the search, at once |
| another base address for each boot | the search, at once |
| the fence before a read's flush, before an acknowledgement, or before the return of a segment | a script each. 600 seeds miss them |

**Wrong guesses.** The first scripts for the last two fences passed without them. Where flushes are requests, the fence before a swap's own flush holds back all that
follows, so those two matter only on a platform that needs no flush. And the bug with the base address shows only that the rule is kept: the simulator fails the run when such a
frame would land, and does not follow the harm.

**Left as it is.** A write may still be lost to a CAS in the scratch space: a claim, a report of damage, or a posted increment. The first two are advice, and are made again.
A post that is lost is withdrawn through its stub. Only if both are lost does the increment end as unknown.
