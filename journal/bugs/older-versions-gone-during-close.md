# `OlderVersionsGone` was true while old processes closed

- **Found by:** a model testing the control plane.
- **How it showed:** With a `Close` of 30 s and no fault, three old processes wrote about 550 rows to the program's own database after the new build
  had migrated it.
- **Cause:** The stage `Alone` followed the end of the rollout, which waits only for the old version's lease.
- **Fix:** The leader sends `Alone` only once every listed machine has reported that it has no older process, and logs that fact (`manager/alone.go`).
- **Cost:** One log entry for each version. A dead machine keeps the flag false until it is removed.
- **Test:** `TestAVersionIsAloneOnlyOnEveryMachinesWord`.
