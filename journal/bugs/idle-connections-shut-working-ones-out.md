# Idle connections shut working ones out

**Found by** independent tests of clients and of the promises.

**How it showed.** Beside 9,900 idle connections that had each run one pipeline, every `GET` of 500 KB was refused. With 3,000 clients under `--memory-mib 32`, commands of 4 KB waited up to 15 s, and hundreds of clients were closed.

**Cause.** An idle connection kept two buffers and its empty queues, and was charged for them. Only the largest holder was evicted, and that was whoever worked.

**Fix.** A buffer has memory only while it has bytes, and the queues are freed when they run empty. Small commands fit a connection's [reserve](clients-that-do-not-read-freeze-a-gateway.md).

**Runs.** All such `GET`s are served. Of the 3,000 clients none was closed and the longest wait was 2.0 s, but a tenth of the answers were errors (one run, on four busy cores).

**Cost.** A few allocations for each request.

**Test.** `idle_connections_hold_no_memory`.
