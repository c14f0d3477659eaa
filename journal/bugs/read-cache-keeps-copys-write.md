# Fixed: a copy's write reached customers through a cache

- **Found by:** a tester, which is a model. A module that only reads and caches was given a copy's own write, and then showed 28 of 377 bookings with a PIN that was never stored.
- **Cause:** A copy read its own writes, in the module values that serve clients.
- **Fix:** Before the program is given what a record holds, the copy's store checks that it is the snapshot's value, and stops the copy otherwise. The same goes for a counter's bounds and for a shortage. See [the design](../true-trials.md).
- **Tests:** `TestACopyIsNeverToldWhatItHasWritten`, `TestACopyIsNotToldTheSumOfACounterAndItsUndo`.
