# A pipeline whose second packet was late was told LOADING, and applied again

**Found by** an independent test of clients. While two boxes of other keys were out, all 20 increments of a pipeline of redis-py were applied twice.

**Cause.** The gateway took the late packet for a new pipeline, which had not written. That is a guess, and `LOADING` makes redis-py send everything again.

**Fix.** The word is said only on a connection that has never written, or to Celery's transport. [The design entry](../when-loading-is-safe.md) has the options and the cost.

**Tests.** `redis_py_is_not_told_loading_behind_a_write_however_late_the_rest_of_its_pipeline_comes`. `celery_is_told_loading_though_its_connection_has_written` keeps the workers alive.
