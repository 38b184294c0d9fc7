# Over TLS, a client that had left still had its writes sent

**Found by** an independent test of the clients.

**How it showed.** `redis.asyncio` timed out a `SET` over TLS, and wrote a newer value through another gateway. The older one replaced it in 20 of 20 trials. A cancelled `BLPOP` took the next element, which nobody got.

**Cause.** `asyncio` closes with TLS's farewell, and keeps its socket open until that is answered. The look before a write asked only the kernel, and the end of the stream counted only between turns.

**Fix.** The stream is behind a lock, and whichever thread looks for a close decrypts what the socket holds. A farewell that a read meets counts at once too, which ends a blocked command.

| option | why not |
|---|---|
| Go by the length of the last record | In TLS 1.3 a farewell looks like two bytes of data, and redis-py ends a large value with two bytes. |
| Send no write while bytes lie unread | A pipeline always has some. |
| Only tell the caller when the connection reads it | After a pause the write's thread may come first. |

**Cost.** A write over TLS makes one more system call, and each read and write takes a lock that is hardly ever contested. Neither was timed.
The stream keeps 16 KiB, so a farewell behind more unread commands counts only once the connection has read ahead that far, at its next ticks. A close of the socket counts at once, as before.

Tests: `nothing_is_popped_for_a_client_that_has_taken_leave`, and the last way to leave in `gateway::given_up`.
