# A transaction that called one script twice was half applied

**Who found it.** `a_transaction_loads_and_flushes_scripts_in_its_order` failed once on a busy machine. An independent test of clients traced it.

**How it showed.** node-redis sends a repeated script as `EVAL` and then `EVALSHA`. In 1% of its purchases of two seats, the `EVALSHA` answered `NOSCRIPT`, and the rest was committed.

**Cause.** Three places decided which script a command runs. `EXEC` turned such an `EVALSHA` into an `EVAL`, but left its first word. The slow lane parsed the words again,
and looked the source up as a digest. So it took a transaction of more than a millisecond.

**Fix.** A request is bound to its script once, in the order of the commands, before any of them runs (`commands::scripts::bind`). The slow lane gets each command's place in the table and
its binding. `EXEC` binds, and runs `SCRIPT`, on a draft of the cache, so `SCRIPT EXISTS` no longer sees a later `EVAL`, and `SCRIPT FLUSH` no longer forgets one.
Rewriting the first word too would have cured this case alone.

What becomes of the draft:

| `EXEC` | the cache | why |
|---|---|---|
| is applied | takes all of it | |
| answers nil, or had a command or a `WATCH` refused | takes nothing | Redis runs nothing after a failed `WATCH`, or after `EXECABORT`. |
| fails otherwise | takes the scripts, but no flush, and none that was found unknown | Redis would have run it. ioredis then sends only digests on that connection, and never resends inside `MULTI`. |

The first version took nothing after `NOSCRIPT`, on the guess that a client then starts over. A tester showed that ioredis does not: all its later transactions failed.

**Tests.** `a_slow_transaction_calls_the_scripts_that_it_has_sent_itself`, and `random_transactions_with_scripts_end_as_in_valkey_or_change_nothing`, which goes through both lanes and both orders.

**Cost.** A request takes 16 bytes more. It keeps its script in memory until it has run, even if the cache drops that meanwhile.
