# etcd refused, and nobody said why

**How it showed.** With etcd at its quota, or after `auth enable`, no mender could lead, so a pool stayed closed after a restart. The log said `http status: 429` or `400`.
`status` saw closed boxes, blamed their disks, and advised `trust-disk --accept-loss`. There was no flag for a password.

**Cause.** The HTTP client turned a status into an error and dropped the body, which has the reason. And `status` reads only boxes, where a mender that cannot lead left no trace.

**Fix.** The body decides whether a call has failed, and its words give a `Cause`. etcd's codes would not do: a wrong password is an "invalid argument".
The mender logs in when etcd refuses, and sends the request once more. That one rule covers the first login, a token that has expired, and users that are switched on later.
While the catalog fails, the mender writes the cause into one word of each box's scratch, with random bits that show it to be alive. `status` prints it in place of any advice on disks.

| not chosen | why |
|---|---|
| `status` asks etcd | It would need the mender's flags and secrets, and would not see what the mender sees. |
| etcd's own text on the boxes | Scratch has no room for it. The log has it. |
| Leading without the catalog | All standbys would do so at once, and depose each other. One mender without `--etcd` can stand in. |
| A certificate as the user | etcd's JSON gateway refuses that, and gRPC would take a protobuf compiler. |

**Cost.** The first `status` after a failure has ended waits 2.5 s to see that the word stands still, and clears it. Advice on disks is also held back while only a standby's catalog fails.
