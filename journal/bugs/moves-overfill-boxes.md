# A drain or a rebuild filled the other boxes to the brim

**How it showed.** Of four boxes that were 77% full, one was drained. The others were 97% full within seconds, and overwrites were told `OOM`.

**Cause.** The mender asked whether each box had room for one more replica, and began up to 128 moves on that one look.

**Fix.** Each move, also one that is under way, is charged to its target (`keep_those_that_fit`). A box that has come back empty still gets its own share.

**Test.** `a_drain_begins_no_more_moves_than_the_other_boxes_have_room_for`.

**Cost.** Such a drain stops halfway, until keys are deleted or a box is added. Such a rebuild leaves some partitions with two copies until then.
