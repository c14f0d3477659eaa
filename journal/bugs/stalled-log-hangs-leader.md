# A stalled log hung the leading manager

- **Found by:** a model testing faults of disks, logs and hosts.
- **How it showed:** With the leader's standard error full, `rollback` hung while `status` showed three healthy managers.
- **Cause:** Every server wrote its log in line, some of it while holding locks.
- **Fix:** A server waits 200 ms for a line, and then queues up to 4 MiB without waiting until the log has caught up (`base/logqueue`).
- **Not taken:** A queue that never waits would lose the last lines before a crash.
- **Cost:** A stalled log loses lines, and says how many. Each line passes to another goroutine.
- **Test:** `TestAServerOutlivesItsLog` and `TestAStalledLogCostsOneWaitAndCountsWhatItLoses`.
