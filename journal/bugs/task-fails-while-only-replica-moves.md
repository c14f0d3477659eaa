# A task failed while the module that it calls moved

- **Found by:** a model testing situations from public bug reports.
- **How it showed:** 13 of 30 tasks gave up during a drain, while the same calls from requests waited and succeeded.
- **Cause:** The router let no call wait that had no route. That was meant for `open` and background work, which have no deadline, but an attempt has no route either.
- **Fix:** A call says that it is part of an attempt, in whichever process it is made, and waits as a request's does.
- **Test:** `TestACallWaitsUntilItsDeadlineOnlyForWhatIsOnItsWay`.
