# Secrets could reach core dumps, the log and other users

**Found by** an independent reading of what the store assumes of its host.

**How it showed.** A panic aborts, and only the systemd unit forbade core dumps. `PPOOL_LOG=trace` logged etcd's token. The manual made a password file that all could read, and `gateway.env` listened on all addresses without TLS.

**Cause.** Each went by a default of the host or of a library.

**Fix.** `ppool` sets its own limit on core dumps to zero, and drops ureq's lines of level trace. The manual uses `install -m 600`, and `gateway.env` listens on loopback.

**Test.** `no_node_can_dump_its_memory` and `the_fullest_log_holds_nothing_that_is_sent_to_etcd`. The manual and `gateway.env` have none.

**Cost.** A crash leaves only its backtrace. A host that pipes dumps to a program decides there whether the limit counts.
