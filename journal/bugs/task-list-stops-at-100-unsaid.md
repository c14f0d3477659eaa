# Lists were shortened with no word of it

- **Found by:** a tester, which is a model.
- **How it showed:** `task list` printed 100 of 150 tasks, and `task drop --all` then deleted 50 that the operator had never seen.
- **Cause:** The limit was a silent default. `record TABLE`, `logs` and `why` shortened their lists silently too.
- **Fix:** `task list` lists all unless it is given `--limit`. All four say on the standard error when they leave something out, but for `logs` with an explicit `--lines`.
- **Test:** `TestAListOfTasksIsWholeUnlessItIsLimited` and `TestAListOfKeysSaysIfThereAreMore`.
