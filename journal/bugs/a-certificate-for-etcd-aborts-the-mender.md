# A client certificate for etcd aborted the mender

**Found by** an independent test that tried other stores' bugs on this one.

**How it showed.** With a certificate of X.509 version 1, or with another one's key, the mender panicked at its first request.

**Cause.** ureq hands the pair to rustls only then, and expects success.

**Fix.** The mender hands it to rustls at its start, and names both files if that fails.

**Test.** `a_certificate_for_etcd_with_another_key_is_refused_by_name`.

**Cost.** Version 1 is refused, though etcd would take it.
