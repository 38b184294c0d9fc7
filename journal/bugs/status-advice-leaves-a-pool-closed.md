# Bug: a pool stayed closed after all that `status` advised

**Found by** an independent test of the operator's tools, in two scenes that each follow the loss of two boxes.

| how it showed | cause | fix | test |
|---|---|---|---|
| After a further power loss all boxes were up, all keys were refused, and `status` named no disk. | It looked for doubted disks only if some box did not serve. One that is let in and cannot pass counts as up. | It also looks whenever keys are down. | `status_names_the_disks_that_keys_wait_for_though_all_boxes_are_up` |
| Amid `replace-box`, both copies that were left were active, and all keys were refused. | The new box's series took no witness that was leaving, and no other was in reach. | It takes such a one if there is no other. | `a_new_series_has_a_witness_though_only_a_box_that_is_leaving_is_in_reach` |
