# A command takes an old map for the mender's answer

**Who found it.** An independent test of cuts between zones.

**How it showed.** The mender was cut off from the first box. `pace off` exited with 0, and the cap stayed.

**Cause.** A request counted as granted by any map that its box showed. That box still had the map from before the cap.

**Fix.** A map counts only if it is no older than the one under which the request was made. And a request that looks granted from the start is taken for that only if most voters answer, for the command may itself reach only boxes with an old map.

**What it costs.** One more read of each voter for such a request.

**Tests.** `an_old_map_is_not_taken_for_the_menders_answer` and `a_map_that_most_boxes_do_not_confirm_grants_nothing`.
