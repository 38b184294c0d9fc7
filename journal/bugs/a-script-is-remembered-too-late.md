# A script was remembered too late, or never

**Who found it.** An independent test of clients.

**How it showed.** With `--order key`, ioredis's `EVALSHA` overtook the `EVAL` on another key, and was sent again after the pipeline. The gets behind it missed its write.
And a script behind a slow one in a transaction was never remembered, so every later transaction of that connection failed with `NOSCRIPT`.

**Cause.** `EVAL` remembered its script as it ran: after its bucket had been read, or only in the helper process.

**Fix.** [Binding](a-slow-transaction-forgets-its-own-script.md) remembers it, as a turn takes its commands.

**Tests.** `by_key_order_a_digest_does_not_overtake_its_source` and `a_script_behind_a_slow_one_or_a_flush_is_remembered`.

**Cost.** None. A source is now hashed once, however often it runs.
