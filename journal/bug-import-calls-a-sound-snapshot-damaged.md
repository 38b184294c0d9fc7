# `import` called sound Redis snapshots damaged

**How it showed.** An independent test of backups ran `redis-cli --rdb dump.rdb` twice, the second time on less data. Redis loaded that file, and `import` refused it.
It also refused any snapshot with a stream whose group stood at the id `195-0`.

**Causes.** Both were guesses at the file's structure.

- The file's last eight bytes were taken for the checksum. But `redis-cli` does not shorten a file that it overwrites, and cannot take a transfer's delimiter back out of a pipe.
- The guard against false lengths of compressed strings judged by the last five numbers that the parser had read. A stream's or a module's numbers can look the same, and so can an idle time before a very long key.

**Fix.** The snapshot ends at the last end mark that is followed by the checksum of all before it, and the parser gets no byte beyond. The parser could have found the end too, but only by reading unverified lengths.
The guard objects only when a string follows the numbers, and the claim exceeds both the rest of the file and what compression can hold. No sound file has that.

**Tests.** `redis_cli::*`, and those at the end of `redis_snapshot.rs`.

**Not changed.** A snapshot without a checksum is refused, though Redis loads it: damage in it would become wrong values.
