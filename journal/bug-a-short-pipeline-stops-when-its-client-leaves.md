# A short pipeline is only partly applied if its client closes without reading

**Found by** an independent test of clients. Of 300 `SET`s in one write of 9 KB, 29 to 59 were applied. Redis applies all.

**Cause.** The first replies drew a reset, and the next write ended the connection with all that waited.

**Not fixed.** A pipeline of up to 16 KiB was let run on, with its replies thrown away. A test of that change showed two faults. After a pause of the gateway, a client that had left with a reset had its abandoned write applied over a newer one, 20 of 20 times. And a pipeline in two writes was still cut. The first is worse than this bug, so the change was undone.

**Test.** `a_short_pipeline_runs_to_its_end_though_its_client_has_left` is expected to fail.
