# No mender led after etcd was restored

**Found by** an independent test that tried other stores' bugs on this one.

**How it showed.** With users switched on, the mender said that etcd did not answer until it was restarted. Restarted boxes stayed out.

**Cause.** etcd holds back a request whose token is newer than its log. The mender dropped its token only when etcd refused it.

**Fix.** It also drops the token after silence, and after a refusal that it does not know.

**Test.** `a_token_to_which_etcd_is_silent_is_replaced`, against a mock.

**Cost.** One login after each such failure.
