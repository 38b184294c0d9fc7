# A script in constant use was forgotten

**Found by** an independent test of clients. After 16 MiB of other scripts, all of ioredis's transactions got `NOSCRIPT`.

**Cause.** The cache forgot the oldest.

**Fix.** One that has been used since it was last the oldest goes to the back.

**Test.** `a_script_in_use_outlasts_any_number_of_others`.
