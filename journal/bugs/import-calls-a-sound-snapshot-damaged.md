# `import` called sound Redis snapshots damaged

**How it showed.** An independent test of backups ran `redis-cli --rdb dump.rdb` twice, the second time on less data. Redis loaded that file, and `import` refused it.
It also refused any snapshot with a stream whose group stood at the id `195-0`.

**Causes.** Both were guesses at the file's structure.

- The file's last eight bytes were taken for the checksum. But `redis-cli` does not shorten a file that it overwrites, and cannot take a transfer's delimiter back out of a pipe.
- The guard against false lengths of compressed strings judged by the last five numbers that the parser had read. A stream's or a module's numbers can look the same, and so can an idle time before a very long key.

**Fix.** The snapshot ends at the last end mark that is followed by the checksum of all before it, and the parser gets no byte beyond. The parser could have found the end too, but only by reading unverified lengths.
The guard objects only when a string follows the numbers, and the claim exceeds both the rest of the file and what compression can hold. No sound file has that.

**Tests.** `redis_cli::*`, and those at the end of `redis_snapshot.rs`.

## Snapshots without a checksum

Under `rdbchecksum no` Redis writes zeros for the checksum. Such a file was refused, because a crash can leave zeros at the end of any file.
Now, if no checksum fits, the parser walks the file and skips all values. It must arrive at an end mark with eight zeros behind it. A file that is cut short does not, and zeros read as empty keys until the file ends.

**The first fix took damaged files,** as an independent test of it found. It allowed any bytes after the zeros. With one sector zeroed in a file that had a checksum, the parser fell out of step, and took a value for the end in 7 of 428 tries.
Now only a transfer's delimiter may follow. So a snapshot without a checksum that `redis-cli` wrote over a longer file stays refused.

**Cost.** One more pass for such a file. Damage within a value goes unnoticed, as in Redis, and `import` warns of that.

**Tests.** `a_snapshot_without_a_checksum_is_taken_only_whole` cuts at every byte. `a_snapshot_that_redis_wrote_without_a_checksum_is_imported`.
