# A client's cache stayed stale for good

**Who found it.** Independent tests of clients, and of what the code assumes of other programs. The last cases came from a search for the same mistake.

**How it showed.** With `CLIENT TRACKING`, and no fault, a client was never told of a change:

- after a read that was answered late: `XREAD BLOCK`, or a `GET` under `--order key` behind large replies. The word `invalidate` came before the reply, and none after it.
- after `FCALL` of a `no-writes` function, an `EVAL` that only read, `SORT` without `STORE`, or a script that read a key which it had not named, also its own in another database.
- under `OPTOUT`, after `CLIENT CACHING NO` and then a command that was rejected, or another `CLIENT`. The exemption went to the read behind it.

A client was also still told of changes to a key that had been taken from its user.

**Cause.** All was settled at admission, by the command's name, and on the assumption that a reply leaves in the turn in which its keys were noted.

**Fix.** Each command of a tracking connection has a *trail*.

- The stamp of each key goes in the trail before the command reads that key. A search for a script's keys adds those that it finds.
- Once the reply is in the output, the tracker confirms that the client still tracks the key under that stamp. If not, it tells of the key again.
- Every script is tracked, and its run notes whether it has written. So are the forms of writing commands that only read.
- `Pipeline::push`, which sees every command, ends an exemption.
- A change of the connection's rights tells it of all its keys at once. To hold back the words for forbidden keys instead would have left its cache stale.

An independent test of this fix found two faults in it. A key that a script read without naming it was missed if a neighbour or a `WATCH` had named it, for then no search found it. The draft now notes such keys, and they are told of with the reply.
And each turn read the stamps of all scripts that waited, so with two boxes out, 80 of 100 scripts on sound keys were refused for a later one's. A turn now stops before the first script that it cannot run.

A write that happens to change nothing, such as a `SETNX` that loses, is not tracked. Valkey does not track it either, and each write would need a read before it.

**Cost.** Only for connections that track: an allocation for each command, and a read for each key of a script that no client of the gateway tracks yet. After a script that has written, or has gone to the slow lane, the client is told of all its keys.

**Tests.** `whatever_a_script_has_read_is_tracked`, and the seven of the simulator's `gateway::tracking`, which catch four planted bugs.
