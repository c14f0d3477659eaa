# A paused gateway told a repeat `unknown`, although its answer was stored

- **Found by:** a model running the outside checker while it paused nodes, in 1 of 72,851 attempts. Nothing ran twice, and the stored answer was not changed.
- **Cause:** A repeat that is sent [beside its claim](../overlapped-claims.md) may time out at its process. The gateway then looks for a stored answer, but did so under the request's own deadline, which had passed.
- **Fix:** That look has a second of its own.
- **Test:** `TestARepeatThatTimesOutAtItsProcessGetsTheStoredAnswer`.
