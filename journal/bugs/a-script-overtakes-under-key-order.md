# Under `--order key` a script overwrote a later `SET`

**Who found it.** An independent test of clients.

**How it showed.** A script that named one key and wrote another landed after a later `SET` of that other key in its own pipeline, 200 times in 200. Both were answered `OK`. A later `GET` missed the script's write, and `SORT ... GET` saw a later one. No fault was needed.

**Cause.** A turn took every command with one *named* key, and ran the tags at once. Write batches and read batches asked whether a command may use other keys. This third way of overlapping did not.

**Fix.** `Request::may_use_other_keys` matches on every way of naming keys, with no default, and `SORT_RO` has the way of `SORT` in the table of commands. A turn by tags ends before such a command. That one then takes the path of strict order, which folds it with its neighbours on the same tag and nothing else.

**Cost.** Under `--order key`, a pipeline's one-key scripts on different tags now run one after another, as they do in strict order. Nothing else changes.

**Tests.** `by_key_order_a_script_on_keys_that_it_does_not_name_keeps_its_turn`, for scripts and functions. `by_key_order_a_read_through_a_pattern_sees_just_the_writes_before_it` judges a recorded history in the simulator's fault runs, and catches the planted bug `pattern-overlaps-with-other-tags`.
