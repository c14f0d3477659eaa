# Two transactions aborted with no conflict

A model found both while it tried to break the fixes for deadlocks and sweeps. Each test was seen to fail, and passed 20 runs with the race detector under load.

## A second take

- **How it showed:** A transaction held part of a counter and waited to take more, while an older one waited for it. It was aborted as deadlocked.
- **Cause:** The search went from the counter to each of its holders, the waiter included, and took any way back for a deadlock.
- **Fix:** It now takes two holders to lead straight back to a key.
- **What failed:** The first fix saw a deadlock only if every holder waited. A model reviewing it pointed out that a real deadlock at a busy counter then lasts, and in a unit test one did for as long as a third holder ran.
- **Cost:** None. Two holders that both wait count as waiting for each other, even if the end of a third would free them.
- **Test:** `TestASecondTakeIsNoDeadlock`.

## An empty update

- **How it showed:** After a deploy had removed a field, an `Update` that changed nothing aborted the record's readers.
- **Cause:** An edit counted as a change if the record's bytes differed, and the new build encodes the same value differently.
- **Fix:** An `Update` writes nothing if it would only move the fields that its build carries. One that adds a field to the record, or converts it, does change it.
- **What failed:** The first fix wrote nothing whenever the value read the same. A model testing it stored an enum's zero by `Update`, where the record lacked the field. The name was not written, and 20 of 20 bookings
  read wrongly under a build with another zero.
- **Cost:** A comparison of fields, for a record that has carried ones and keeps its length.
- **Test:** `TestAnUpdateThatChangesNothingAbortsNoReaderAfterADeploy`. `TestAnUpdateThatChangesNothingStoresAZeroThatTheRecordLacks` fails with the first fix.
