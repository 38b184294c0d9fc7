# A stop, or an ignored SIGCHLD, failed slow scripts

**Who found it.** An independent test that followed other stores' reports.

**How it showed.** After Ctrl-C or `systemctl stop`, a running slow script was told that it had run for a whole second. And if the gateway's parent ignored SIGCHLD, every slow script was `UNAVAILABLE`.

**Cause.** Those stops signal the helper too, and the gateway took any death of one for its limit. An ignored SIGCHLD is inherited, and makes the system discard each child's status.

**Fix.** The threads that start helpers block SIGINT and SIGTERM, and a helper inherits that. A process group of its own would have escaped Ctrl-C, but not systemd, and a helper that ignores
the signals itself is exposed while it starts. The limit now ends a helper by SIGXCPU, so any other kill is `UNAVAILABLE`, and is logged. The gateway installs a handler of SIGCHLD.

**Tests.** The three of `gateway/helper_processes.rs`.

**Cost.** Only SIGKILL ends a helper early. Its limit ends it after a second anyway.
