# The merge cancelled a revision that `up` raised

**Superseded** by [one form for a record](../one-form.md), which deleted the merge and its tests.

- **Found by:** a model testing schema changes on a real cluster.
- **How it showed:** `up` gave `previous.Rev + 1`. After an old write, the new version read the new text under the same revision. v0.5.0 was right.
- **Cause:** The conversion raises it with or without the write, so it looked like a part that the write did not affect.
- **Fix:** A part is left to the conversion if it comes out otherwise with no `previous`, or in a second run on its own result. The first trial alone
  misses a step from 0 to 1, and the second alone misses a flag. [Lists got the same rule later](merge-overrules-list-computed-from-previous.md).
- **Cost:** One more conversion in each merge that has something to put back.
- **Test:** `TestAConversionMayCountItsRuns` and `TestAPartThatAConversionTakesFromPreviousIsLeftToIt`.
