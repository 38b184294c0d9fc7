# Bug: a hot counter was five times slower beside another gateway's SETs of its tag

**Found by** [timing the fixes of lost writes](../what-the-fixes-of-lost-writes-cost.md).

**Cause.** A gateway's increment may be given up, so its post is [declined after an overwrite](../superseding.md). The log knew only the last overwrite of the whole bucket. Beside steady SETs of another key every post was declined, and then raced the busy gateway.

**Fix.** From its first decline on, the log has a row for the counter, with the last overwrite of that key alone. It keeps sixteen. A key without a row goes by the bucket's last overwrite, which is never earlier, so a row may be dropped at any time.
A call that changes nothing asks the same question for its own keys. The model of given-up writes runs both, and fails if that call goes by another key.

| two gateways on a busy machine, one run each, thousands a second | alone | beside the SETs |
|---|---|---|
| before | 8.6 | 1.1 |
| after | 5.8 | 3.0 |

**Cost.** 32 bytes of the log for each such counter. A row looks like a receipt with the number zero, so the layout is as it was. A counter beside overwrites of itself, or beside transactions across tags in its bucket, is still declined.

**Tests.** `posted_increments_are_not_declined_for_overwrites_of_a_neighbour`, and the planted bug `counter-is-never-overwritten`.
