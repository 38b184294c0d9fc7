# An update saw a key that it had just expired

**Who found it.** An independent test of the library's calls.

**How it showed.** Inside `update`, `get` found a key after `expire` or `put_expiring` had given it a deadline in the past. A second `expire` could bring it back.

**Cause.** An update drops expired keys once, before its change runs.

**Fix.** Both methods delete the key if every clock that may be right says that its new deadline has passed. The gateway's commands did that already.

**Test.** `an_update_does_not_see_a_key_that_it_has_given_a_deadline_in_the_past`, on one tag and across two.

**Cost.** None.
