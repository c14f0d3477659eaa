# range-skips-unflushed-rows

**Found by** the simulation of tasks, in one seed of 200: twelve tasks with neighbouring times never ran. A model then found the cause by reading. It was never released.

**Cause.** To speed up queues, a sorted run had been allowed to lower the end of a round of `Range`. Rows that a proposal or a newer generation had already added beyond
that end stayed. If the rest of the round was deleted rows, they were returned in place of those between. Any scan could skip rows so. A claim then raised its queue's front past them.

**Fix.** `lowestRows.trim` drops every row beyond the end.

**Test.** `TestARangeSkipsNoRowBetweenDeletedOnesAndANewerOne`. The random test of scans had passed, since it has no long stretch of deleted rows.
