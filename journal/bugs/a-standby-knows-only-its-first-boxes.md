# Bug: a standby mender knew only its first boxes

**Found by** an independent test of the operator's tools.

**How it showed.** All boxes were replaced while a mender stood by. Then etcd was made anew. The standby won it, and never led.

**Cause.** An election looked for boxes only in the pool file, as read at the start, and in the catalog. The standby's worker had followed the map all along, and was not asked.

**Fix.** Elections, the worker's own search and the reports of a failing catalog also use the boxes of the worker's map. That map only supplies addresses.

**What is left.** A standby that was paused or cut off throughout the replacement knows no newer map. It needs the catalog's memo, or a restart with the new pool file.

**Test.** `a_standby_leads_on_a_new_etcd_though_all_boxes_of_its_file_were_replaced`.
