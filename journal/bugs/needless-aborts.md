# Two transactions aborted with no conflict

A model found both while it tried to break the fixes for deadlocks and sweeps. Each test was seen to fail, and passed 20 runs with the race detector under load.

## A second take

- **How it showed:** A transaction held part of a counter and waited to take more, while an older one waited for it. It was aborted as deadlocked.
- **Cause:** The search went from the counter to each of its holders, the waiter included, and took any way back for a deadlock. But the end of any one holder may decide a take.
- **Fix:** A wait counts as a deadlock only if every transaction that it leads to waits too. For records, which have one holder, that is the same rule.
- **Cost:** Two takes that wait for each other are parted only once the counter's other holders have ended or wait too. If new holders keep coming, both can reach the limit of 3 s.
- **Test:** `TestASecondTakeIsNoDeadlock`.

## An empty update

- **How it showed:** After a deploy had removed or added a field, an `Update` that changed nothing aborted the record's readers.
- **Cause:** An edit counted as a change if the record's bytes differed, and the new build encodes the same value differently.
- **Fix:** An `Update` writes nothing if its result is what a read of the record gives. It still writes if it takes out an erased field, or if a type's own methods now spell a value differently, since no sweep would store that.
- **Cost:** Each run of an `Update` decodes and encodes its record once more.
- **Test:** `TestAnUpdateThatChangesNothingAbortsNoReaderAfterADeploy`. `TestAnUpdateThatChangesNothingStoresANewSpelling` guards the exception.
