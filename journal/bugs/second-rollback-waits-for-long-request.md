# A second rollback waited for one long request

- **Found by:** a model testing situations from public bug reports.
- **How it showed:** A bad build was rolled back, and its fix was bad too. That rollback stayed queued behind one request of version 1, and every request failed.
- **Cause:** Four versions could run at once. Two idle ones kept their places, and the fix took the last.
- **Fix:** [Idle versions leave by themselves.](bad-build-writes-on-behind-long-request.md) A deploy may take only half of the places, so its rollback has one even if every version has a long request.
- **Cost:** Six versions can run at once, if memory allows.
- **Tests:** `TestOneLongRequestHoldsUpNoRollback` and `TestAFixLeavesAPlaceForItsRollback`.
