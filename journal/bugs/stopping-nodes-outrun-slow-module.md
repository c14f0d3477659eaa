# Old nodes stopped before a slow module had opened elsewhere

- **Found by:** a model trying public reports of other systems.
- **How it showed:** A rolling replacement failed every request for 33 s, with a module that took 100 s to open.
- **Cause:** A new node was healthy as soon as it had a lease, and an old one gave up its move after a minute.
- **Fix:** [Both wait for the modules that change hands](../following-the-day.md#readiness).
- **Tests:** `TestANewNodeIsReadyOnlyOnceItsModulesAreOpen` and `TestALeavingNodeWaitsForAsLongAsItsSuccessorsOpen`.
- **A later check:** The tester's script runs out of time, because each of its three new nodes now rightly waits 100 s for its module. With 70 s and traffic throughout, none of 1,614 requests failed.
