# A short pipeline was only partly applied if its client closed without reading

**Found by** an independent test of clients. Of 300 `SET`s in one write of 9 KB, 29 to 59 were applied. Redis applies all.

**Cause.** The first replies drew a reset, and the next write ended the connection with all that waited.

**Fix.** A pipeline of up to 16 KiB, which is what Redis reads at once, runs on with its replies thrown away. A longer one still stops, and so do the writes of one that has taken half the timeout: their client has more likely given up, and sent them again.

**Cost.** More writes are applied after their client has left.

**Test.** `a_short_pipeline_runs_to_its_end_though_its_client_has_left`.
