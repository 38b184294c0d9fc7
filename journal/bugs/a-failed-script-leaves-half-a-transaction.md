# A script that failed left half a transaction, where Redis applies all

**Who found it.** An independent test of clients, and a review of the code for more of its kind.

**How it showed.** A debit was applied without its credit if the crediting script began with `#!lua`, or raised an error after its write.
The writes were also applied beside a `CONFIG SET maxmemory` that was refused.

**Cause.** `EXEC` goes on past any error that it takes for Redis's own. A `#!` line was an ordinary error of syntax. A script that raises is undone here and not in Redis, but its neighbours stayed.
Commands without keys run after the commit, when it is too late to fail.

**Fix.** A `#!` line is refused as a script is bound or loaded, whatever its length. A draft counts its writes, and undoing any fails the whole `EXEC`. A script that raises before it
writes still fails alone, as in Redis. `commands/gaps.rs` refuses, as they are queued, the forms that only Redis carries out.
A tester then found that this Lua refuses `[[` inside a long string or comment, which Redis's takes. That error fails the whole `EXEC` too.

Keeping the failed script's writes would have matched Redis too, but scripts are promised to change nothing when they raise. Refusing every unknown `CONFIG SET` was simpler, but
Redis goes on past a name that it does not know either, and a test demands that. Its names all have a hyphen, but for 17.

**Test.** `what_only_redis_would_carry_out_fails_the_whole_transaction`.

**Cost.** Such an `EXEC` answers one error in place of a list of replies.
