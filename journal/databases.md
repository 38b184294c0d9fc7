# Databases in one space of keys

## The problem

Celery's and Django's usual settings name database 1, and the pool had only database 0. The users needed a key that no client can name, too.
Every string of bytes was a legal key already, so any prefix could collide with a key of an earlier release.

## Options

| option | why not, or why |
|---|---|
| A field in each entry | It changes the format, the hash and every call of the library. |
| A prefix signed with the pool's hash key, as hidden keys have | Nothing collides, and database 0 needs no look at its keys. But every export, import, backup and mirror must translate names, and one error text that repeats a key gives the sign away. |
| **A fixed mark of 8 bytes, with an escape** | A name in database 0 that begins with the mark is stored behind the mark too. So the mapping is one to one, rests on no secret, and is the same in every pool. |

The upgrade and the import of an earlier export apply the escape. A pool of 882a5aae with three such names came across with all of them in database 0. Such a key grows by 9 bytes, so one of over 1,015 bytes that begins with the mark stops either with an error.

The escape is made in `Request::new`, through which clients, scripts and `follow` all go. It costs a comparison of each key's first bytes.
Since a key says which database it is in, replies and events need no context to name it.

## What it costs

Listing a small database walks the large ones too, and `INFO`'s estimate must read names to tell them apart. It reads 256, and more only if one of those is of another database. An index for each database would cure both, at the price of the first option.
`SWAPDB` would have to rename every key, and is left out.

## A refused `SELECT`

In Redis a valid `SELECT` cannot fail. Here an overloaded gateway refuses whole stretches of a pipeline, and the writes behind one would land in the former database.
Making the switch all the same would be as wrong for a client that heeds the error. So commands on keys are refused until the pipeline ends, and the connection is closed. [A later fix](bugs/a-refused-exec-leaves-the-old-database.md) widens that to all of a connection's state, and closes less often.
