# When a connection may be ended, and how Celery outlasts an outage

**Problem.** `LOADING` ends a connection, and redis-py then sends its whole pipeline again. The gateway said it if the pipeline had not written, and took each lull for the start of a new one.
An independent test held back the second packet of a pipeline for 0.2 s, and [20 of 20 increments were applied twice](bugs/a-late-packet-is-told-loading.md). But without the word, Celery's workers end in an outage.

**No gateway can see where a pipeline begins.** Take a client that sends `INCR a`, reads the reply, and sends `GET b`. Take another that sends both at once, and whose second packet is late.
The gateway receives the same bytes at the same times. The first client needs `LOADING`, and the second is harmed by it. Acknowledgements of TCP show only that the client's kernel has the reply.

| option | verdict |
|---|---|
| Say it only some seconds after the last write | A longer delay beats any timer, and a busy worker has always just written. |
| An error that ends no worker, and that redis-py does not retry | There is none. In redis-py 8.2 and kombu 5.7, each error reply that kombu survives is a `ConnectionError`, and redis-py retries all of those. |
| Close idle connections as an outage begins | An idle connection may be amid a pipeline too. |
| Keep the command waiting through the outage | redis-py sends all again after five silent seconds, and a call would have no deadline. |
| Answer a refused `BRPOP` with nil | The queue may have had elements all along. |
| Take `MULTI` for the start of a pipeline | True of redis-py's own transactions, but it leaves out the `BRPOP` that follows a pop. |
| Say it only on a connection that has never written | Certain, and kept for all programs but one. A worker that has taken one task would end. |
| Know Celery's transport by its keys (kept) | It makes its own pools, in which redis-py retries nothing, and it turns its one plain pipeline off if retries are on. So the word is safe there. |

An earlier entry called the last option a guess. It is one, but its errors differ. If Celery is not recognised, a worker ends and nothing is wrong. Another program is mistaken for it only if it uses kombu's names, or pops from
`q` and `q…1` at once, and the former test of lulls still applies to it. None of this was measured; the libraries' sources were read.

**The same rule decides the other close that the gateway chooses:** that [behind a refused `SELECT`](bugs/a-refused-exec-leaves-the-old-database.md). A connection that has written stays open, and refuses.

**What is left.** A stop must close every connection, also one whose next packet is late. It keeps the test of lulls, for a blocked client too: an error in place of the close would end a worker at each restart.

**Two wrong guesses.** That redis-py's cluster client sends a whole pipeline again after one `CLUSTERDOWN`: it sends only the commands that have failed, and in an independent test 4 of 4 increments were applied once.
And that Celery's transport is all of Celery: [its result backend needs the word too](bugs/celery-stores-a-finished-task-as-failed.md).

**Cost.** Other programs that use redis-py get `UNAVAILABLE` in an outage once their connection has written, where redis-py used to try again by itself.
