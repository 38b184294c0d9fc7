# Two gateways become one

## The problem

d7466306 had a gateway with collections, blocking pops and messages. Meanwhile this line had rebuilt the connection around one rule: deliver what was applied, and refuse what has not begun.
A three-way patch left about 180 conflicts in 42 files. The harm was in what merged cleanly.

## What came, and what did not

| part | | why |
|---|---|---|
| commands, streams, blocking, the mesh, undeclared keys, batches of scripts | came | They are the features. |
| the roster's pulses | came | Every gateway now shows a card, and reading whole tables of seven boxes would cost each about 2 MB a second. Cards are still written on all boxes, and grew to 312 bytes. |
| moves between threads, and homes that follow the load | stayed out | A connection's intake and its place at the gate belong to one thread. Those homes count on moves to be rid of their connections. |
| looks ahead | stayed out | They were written for another agreement. |
| the shared cache, and gets as plain questions | stayed out | Where reads go to a key's home, each value is cached once already. So sharing could gain only in a small gateway, whose threads make their own reads. That is argued, and was not measured. |
| a thread for the jobs of collections | stayed out | A job is planned on the thread that serves its key. What that costs the slowest calls was not measured. |

## What merged cleanly and was wrong

| where | what would have happened | found by |
|---|---|---|
| a transaction's charge | It paid for no calls while it waited in line. 900 `MGET`s took 210 MiB where 146 are promised. | `large_values_are_fetched_a_few_at_a_time` |
| a script that fails in `MULTI` | Changes of collections and messages did not count as writes. So the script was undone and its transaction went on, which is half of what Redis does. | reading |
| a batch of scripts | It bound none of them, and told its reads `UNKNOWN`. | a trial merge |
| a blocked command | It kept its place at the gate, and its wait made the commands behind it too slow. | a trial merge, and reading |
| `PUBLISH` | It ran for a client that had given up, and did not count as a write when a pipeline might be sent again. | reading |
| a stop | It closed a blocked client without a word, though the pipeline had written. redis-py would send all again. | reading |
| the roster's loop | It never ended, so no new `init` was followed. | a trial merge |

## Celery and an outage

Celery's worker ends at any error of redis-py that is not one of a connection, so twelve seconds without two boxes ended it for good.

- To close the connection would do, but says nothing of the cause.
- To know Celery by its keys would be to guess.
- redis-py counts `LOADING` as an error of the connection. It then sends the whole pipeline again, so the word is safe only if nothing before it was applied, and nothing behind it runs. This was chosen.

It is said only while boxes are out. Under overload, a client that tries ten times by itself would make things worse. The price is that such a client may wait for ten timeouts before it reports an outage.

The gateway could only guess whether something before it was applied. [A later entry](when-loading-is-safe.md) replaces that guess, and does know Celery by its keys.

## Checked under faults

Three gateways and three boxes on three busy cores, in a build with debug assertions, once each.

| load | faults | result |
|---|---|---|
| three publishers through any gateway, plain and in `MULTI`, for 70 s | 23 kills, stops and pauses. In five a gateway came and went while another was paused. | Of 12,650 answered messages, none was missing before a later one in 56 subscriptions, or missing at all from one that stayed open. |
| blocking pops, moves, a stream's group and renames, for 60 s | 25, also of boxes, the meta and the mender | Of 13,235 acknowledged elements none was doubled. One was missing, beside four plain pops that had ended in doubt. |
| 9,000 blocked clients on one gateway, and then as many subscribers | none | All were served. The gateway took 180 MiB, and a quarter of a core while they waited. |
