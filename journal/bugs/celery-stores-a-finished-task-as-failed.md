# In a short outage, Celery stored finished tasks as failed

**Found by** an independent test of [the narrower rule for `LOADING`](../when-loading-is-safe.md). With `result_backend_always_retry` and two boxes paused for 8 s, 6 of 6 tasks that had returned were stored as `FAILURE`. The release before lost none.

**Cause.** The result backend has connections of its own, which have written and use none of the transport's keys. They were told `UNAVAILABLE`, and Celery tries again only after the errors of a lost connection.

**Fix.** The backend counts as Celery. That is safe: it makes its own pool, in which redis-py by default retries nothing, and each of its pipelines is one transaction.
It is known by the name that it gives redis-py. Versions that give none are known by the `PUBLISH` on `celery-task-meta-*` with which they store each result.

**Not chosen.** Any use of such a key. Programs read those with plain redis-py, which does send a pipeline again.

**Cost.** A `PUBLISH` of redis-py has its channel searched for that mark.

**Test.** `celerys_result_backend_is_told_loading_though_its_connection_has_written`.
