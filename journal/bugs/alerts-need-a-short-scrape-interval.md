# Bug: `CallsFailing` and `CallsSlow` never fired at Prometheus's default scrape interval

**Found by** an independent review of what the pool assumes of other software.

**Cause.** Both took a rate over one minute. That needs two samples, and the default is one a minute. The tests had two.

**Fix.** The window is three minutes. `CallsFailing` waits four, for with a wait shorter than the window one failed call would page.

**Cost.** It pages two minutes later than it did with frequent scrapes.

**Test.** `calls_are_judged_at_the_default_scrape_interval`.
