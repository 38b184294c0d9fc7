# Lists of witnesses changed too early

**Found by** two older scripts of the simulator, once the fixes of witnesses, of slow boxes and of commit notes ran together.

| script | cause | fix |
|---|---|---|
| `a_pass_that_follows_a_veto_can_be_vetoed` had a get refused. | A drain shrank lists from five to three at its start. Two data boxes then went out, and were most of one list. | A list shrinks for a drain only once that box holds nothing. |
| `marking_freed_arrays_holds_up_no_rebuild` | Lists let the dead box go, one map at a time. Each map waited 330 ms for the slow box, and the moves waited behind them. A first guess, that lists were growing, was wrong. | Changes that are ready share one map. |
