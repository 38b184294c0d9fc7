# Bug: polling used up a CPU quota

**How it showed.** A gateway of four threads, with a quota of half a core and 4,000 gets a second offered, did 1,009. It was throttled in 50 periods of 50, for up to 70 ms. One thread did 3,642.

**Cause.** Threads that pass work to each other poll for a moment before they sleep, and pinned ones for longer. A quota charges that like work.

| option | verdict |
|---|---|
| Poll only with no more threads than `available_parallelism` | That calls half a core one, and other processes may draw on the same quota, as under `up`. |
| Stop polling once the kernel reports throttling | The stall has happened by then. |
| **No polling if the quota is less than the cores that the process may use** (chosen) | It is decided in `stay_awake`, where all polling begins: in gateways, boxes and the library. |

**Runs.** With the same quota it was throttled in 0 periods of 50 in two runs, against 41 and 9 before. The machine had far more work than cores, and only 200 to 900 gets a second were done, so those rates say nothing.

**Cost.** A process with a generous quota on a larger machine loses [what polling gains](../homes.md#the-gateway-that-up-starts), until it is confined to as many cores.
A quota that changes while the process runs is not noticed. Nor are processes that are each confined to few cores, and share a quota that is less than their sum.
