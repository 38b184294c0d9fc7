# The design family, and why we left Clover's chains

**Problem.** The boxes cannot run code, so servers must agree with one another through reads, writes and CAS
alone, while any of them may die in mid-write and any box may lose power.

**What we looked at.** None of these was run, as all need RDMA cards. The facts are from their code and papers.

| system | what it does well | why it cannot keep our promises |
|---|---|---|
| Clover (ATC 2020) | separate planes: one-sided data path, out-of-place versions, a metadata server for space | see below |
| FUSEE (FAST 2023) | losers of a race count as overwritten | a master halts the pool to repair; not durable |
| SWARM (SOSP 2024) | majorities over CAS; a checksummed copy beside the pointer | a word for each writer of each key; never reclaims; not durable |

**Why not Clover.** We keep its split, and drop three things.

- *Version chains.* A reader starts at its cached version and walks to the tail, one round trip a link. With 400
  servers and 15% writes, a key is written about 60 times between two reads by one server, so the walk grows with
  exactly the heat that an on-sale brings. A head that always names the newest record costs one more read when the
  cache is right, and is bounded when it is not.
- *The lock bit* under which it writes replicas. A holder that dies blocks the key, and only a timeout can break the
  lock, which makes safety depend on a clock.
- *The index in the metadata server.* Cold gets would stop whenever that is down.

**What we chose.** Viewstamped replication for each hash bucket, with a passive box as its primary. One CAS on that
box settles a race, where a leaderless quorum of CASes (as in SWARM) can split three ways and gives no conditional
write. A reader of the two followers never meets an uncommitted state, so it never retries. Taken from others:
absorbing lost puts (FUSEE), the copy beside the pointer (SWARM), fencing by revoked access (Mu, Sift), and flushing
what one reads (link-and-persist).

**What it costs.** A put is three round trips where SWARM's is one, and the box must check a lease key on each frame,
as an RDMA card checks a remote key. Without that check a paused server's late write lands in reused memory, and no
checksum or timeout can prevent it.
