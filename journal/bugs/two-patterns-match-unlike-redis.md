# Two patterns matched unlike Redis's

**Who found it.** An independent test that followed other stores' reports.

**How it showed.** `CONFIG GET MAXMEMORY` found nothing. `KEYS **` listed the empty key.

**Cause.** Redis matches settings in any case. And its matcher takes no star for an empty text: a lone `*` lists that only because Redis then skips the matcher.

**Fix.** `CONFIG GET` lowers its patterns, and answers a plain name as it was spelt. `Glob` follows Redis on the empty text, for `SCAN` and `HSCAN` too.

**Tests.** `config_takes_names_in_any_case_and_several_at_once` and `two_stars_do_not_match_an_empty_name`.

**Cost.** None.
