# A script that returned UNAVAILABLE was applied eleven times

**Found by** an independent test of clients. A script wrote, and returned an error of its own that began with that word. In an outage of other keys, redis-py was told `LOADING` and sent it again.

**Cause.** The gateway knew its own refusals by their text. So did the limit on a pipeline's time, the close of a client that takes no replies, the wording for phpredis, and the metrics.

**Fix.** `Reply::Refused` has a cause, which becomes a word only when it is printed. No value of Lua converts to it, and it keeps its cause in a helper process and in a backlog.
The gateway's limits have that type too, which replaces the list of texts that fail a whole transaction.

**Cost.** `ppool_gateway_errors_total` counts a script's `UNAVAILABLE`, `UNKNOWN`, `OOM` or `CORRUPT` as `other`.

**Test.** `a_scripts_error_is_not_taken_for_a_refusal`.
