# Fixed: copies saw a replaced record as absent

- **Found by:** a tester, which is a model. A serving module cached that accounts were absent, and real customers got 404.
- **Cause:** The undo took a record to have been absent until told otherwise, and a deferred `Put` never told it.
- **Fix:** A write is a gap in the undo until the store has confirmed what it replaced, and no copy runs from an undo with a gap. A sampled request defers no `Put`. See [the design](../true-trials.md).
- **Tests:** `TestAWriteThatReadsNothingIsUndoneToo`, `TestNoCopyRunsFromAnUndoWithAGap`, `TestATakeIsUndoneOnlyIfItWasCommitted`.
