# A mender without etcd hid every remedy

**Who found it.** An independent test of the operator's tools.

**How it showed.** Two of three zones were lost, with their members of etcd. `status` blamed only etcd, also beside a mender that did without it, and nothing named `recover-map`.

**Cause.** While any mender reported that its catalog failed, all advice was dropped, so that no disk would be given up for want of a mender. That also hid `trust-disk` and `salvage --lost`, in `status` and under the errors of other commands.

**Fix.** The catalog's failure excuses only what it explains: a box with a good disk that waits to be let in counts as serving. Whatever would keep keys closed even so is named, and so is a lack of voters.

**Cost.** None.

**Tests.** `a_mender_that_lacks_etcd_does_not_hide_that_none_can_be_elected` and `a_mender_that_lacks_etcd_does_not_hide_that_keys_have_lost_two_boxes`. `no_old_disk_is_to_be_trusted_while_the_other_two_only_wait_for_a_mender` guards what the old rule was for.
