# A write that had been given up outlived a delete

**Found by** an independent test of the known issues.

**How it showed.** A gateway's swap was 60 ms late, and its client gave up. A `DEL` or an `SREM` through another gateway was answered, and the write was there afterwards, in 10 of 10 trials.
A posted increment could likewise be added to a counter that had been reset, for 0.25 s.

**Cause.** A command that found nothing to change made no swap, so the older swap still won. And a post names no base, so no swap made it lose.

**Fix.** Such a command makes a state too, unless another writer has since it began. A state that overwrites says so in its log, and earlier posts of gateways are declined. [The design](../superseding.md) has the options and the costs.

Tests: those of `gateway::later_commands` in the simulator, and the model in `give_up.rs`.
