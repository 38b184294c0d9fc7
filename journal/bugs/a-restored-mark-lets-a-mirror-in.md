# An import lets an old mirror erase a promoted pool

**Who found it.** An independent test of the operator's commands.

**How it showed.** A standby was promoted, and its backup from before was imported. The old mirror then started without `--replace`, and deleted 100 of 100 new keys.

**Cause.** The mirror's mark is a plain key, and only `mirror` knew that it is no data. So exports, imports and `follow` copied it, and `--delete-others` removed it. The mark of an unfinished upgrade, which lets the next upgrade format the pool, travelled in the same way. The other way round, `import` left the claim of `follow` whole, so a follower that started again deleted what had been imported.

**Fix.** `Role` says whether a key is data, a setting or a mark, and each of those commands matches on it. A backup stores whole buckets, so its restore leaves marks out. `import` breaks the claim of `follow`, as a client's write does.

**What it costs.** The names of marks are reserved in databases 0 and 15. In the others a mirror now copies them.

**Tests.** `no_copy_of_a_mirrors_target_lets_the_mirror_in_and_no_import_removes_its_mark`, `follow_leaves_a_mirrors_mark_behind` and `follow_does_not_undo_an_import`.
