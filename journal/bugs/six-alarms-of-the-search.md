# Six seeds that were filed as false alarms

They failed at `214e4c9`, and no longer replay, since the code has changed. Each was traced there. Two were the store's fault.

| seed | what happened | whose | now |
|---|---|---|---|
| 40371385 | Meta was dead, and a restarted box had no room to catch up, though it was nearly empty. | the store's | [The mender sweeps for it.](gets-refused-without-meta.md) `a_restarted_box_catches_up_without_meta` |
| 40523414 | Meta and the mender were dead, and a get found no room for its copy on a box that was nearly empty. | the store's | The server sweeps. `gets_of_expired_keys_go_on_with_no_meta_and_no_mender` |
| 40604131 | The mender read a damaged replica's rank among many slots. Its summary was damaged too, just before the mender acted on that. | the audit's | It notes each damaged slot that such a read covers. |
| 40956088 | The mender gave up an empty disk's replica 76 ms after its link to a running box had stalled. | the audit's | If the disk is empty, a box that runs may have been silent since 100 ms before the other booted. |
| 40971304 | A stale hint named a record of one word, where the index had since grown. | the audit's | That is not taken for the read of a head. |
| 40912722 | A full box had no room for the repair of two buckets. | the search's | What a quarantined head keeps counts as swept, and the operator deletes the ballast too. |

With the audit's three corrections patched into `f644425`, their seeds pass. The correction for the last seed follows from the inventory of its boxes, and was not replayed.
