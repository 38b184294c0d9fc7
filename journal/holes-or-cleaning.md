# Holes or cleaning

**Problem.** Overwrites leave holes between live records. Servers can fill those holes, or write only whole segments
and leave a cleaner to make some by moving live records.

`overwrite` on a pool that ends 70% full, last phase, three runs each at 6054469. `PPOOL_TRIAL=cleaning` is the loser
(removed in 05614ea): servers take only whole segments, and the mender compacts without a budget.

| | holes | cleaning |
|---|---|---|
| thousand puts a second | 258, 281, 281 | 10, 27, 31 |
| puts refused | 0 | 0.7 to 1.7 million |
| mender's cores | 0.2 to 0.6 | 0.95 |

**Chosen: holes.** The loser is not the best cleaner that could be built: it has one thread, and finds a segment's
records by walking the index. But any cleaner must move about two bytes for each that it frees at this fill, and move
them across the network and back, since a box cannot copy. Compaction stays for the one case that holes cannot serve:
values that outgrow them. (It has since [given way to pieces](values-that-change-size.md).)

**What went wrong first.** Holes collapsed too, to 100,000 a second and a million refusals, with free space to spare.

- A segment's word gave its largest hole rounded down to a quarter of a doubling. So the hole that a 4 KB record leaves
  never looked large enough for another. It now uses the records' own size classes: 186,000 a second, no refusals.
- Meta swept when half of the shelf was gone, but most of a full box's shelf is crumbs, which never go. It now also
  counts against what the last sweep gained, and a server that finds nothing asks for a sweep: 261,000.

**Left.** At this fill writers wait for sweeps, so the closed loop's p99 is 150 to 200 ms. Retire lists would shorten that;
we did not build them, as the rate is above the aim without them, and they are one more thing that a crash can lose.

**Also.** A ready word holds the checksum of its list of holes. That made the order of writing the two irrelevant, let
meta sweep segments without taking them off the shelf, and let servers put back what they did not use.
