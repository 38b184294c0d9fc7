# A script that did not compile was remembered

**Who found it.** An independent test that followed other stores' reports.

**How it showed.** After `EVAL "return ("`, `SCRIPT EXISTS` answered 1. `SCRIPT LOAD` took any text above 8 KiB, and the `EVALSHA` then failed amid a transaction.

**Cause.** The source was remembered before it was compiled, and a serving thread does not compile a long one.

**Fix.** `SCRIPT LOAD` and `SCRIPT EXISTS` find out, in the slow lane if they must, and keep the verdict with the script. `EVALSHA` answers `NOSCRIPT` if its script does not compile.
`EVAL` still remembers first: to check there would make a whole turn wait for a helper process.

A tester broke the first version twice. It kept the whole error and had lost the limit of 128 words, so one `SCRIPT EXISTS` held a thread for 2 s. And 2,000 clients that loaded
one long script at once each started a process. Now only a yes or no is kept, and each looks for it again once it has its turn.

**Test.** `a_source_that_does_not_compile_is_unknown_whatever_its_length`.

**Cost.** The first `SCRIPT LOAD` or `SCRIPT EXISTS` of a source above 8 KiB starts a process, and is `UNAVAILABLE` if the slow lane has no turn for it.
