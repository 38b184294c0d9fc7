# `follow` takes a client's deletes for expiry

**Who found it.** An independent test of the operator's commands.

**How it showed.** A client that was not stopped redeemed vouchers by `GETDEL`. They had a day to live. `follow` exited with 0 after a second, and 273 of 293 redeemed vouchers stayed good in the pool.

**Cause.** A source sends the same `DEL` and `HDEL` for expiry as for a client. Any such write to a key that had any deadline counted as expiry. The comparison without `PSYNC` had the same mistake. Its events had the opposite one: the `del` that follows the expiry of a hash's last field counted as a client's, so such a source could never be left.

**Fix.** During the stop, each such write is judged by the deadline that the pool has for that key or field, against the source's own clock. The pool is asked, and no table in memory, because a follower that goes on after a move has loaded no snapshot. The comparison keeps each key's deadlines, and judges in the same way. A `del` right behind `hexpired` is no write.

**What it costs.** One read of the pool for each expiry, during the stop only. A client's delete within a second of the deadline still passes for expiry, as Redis 6 tells deadlines no more exactly.

**Tests.** `a_client_that_deletes_keys_long_before_their_deadline_holds_a_stop_up`, `a_client_that_deletes_fields_holds_a_stop_up_and_fields_that_expire_do_not` and `the_comparison_does_not_take_a_deleted_key_for_one_that_has_expired`.

**A regression.** An independent test of this fix found that `follow` aborted at its stop when a field left a hash outside database 0. The question for the field's deadline was made from the stored key, which a new request takes for a name in database 0. It is now made from the name, and placed in the key's database. `the_fields_of_another_database_are_judged_at_a_stop_too` shows it.
