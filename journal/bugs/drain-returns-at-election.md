# `drain` exited 0 when the leading manager changed

- **Found by:** a model testing the operator's tools.
- **How it showed:** The leader crashed during `drain`, which exited 0 while the machine still ran requests.
- **Cause:** A new leader lists every machine as `silent` at first, and the command took that for success.
- **Fix:** As for [drain-returns-before-empty](drain-returns-before-empty.md).
- **Cost:** None.
- **Test:** `TestDrainSucceedsOnlyOnTheMachinesWord`.
