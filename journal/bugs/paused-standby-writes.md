# A paused standby overwrote the new version's record

- **Found by:** a model checking clients' records against the promises.
- **How it showed:** A machine was paused for 2.4 s as the old version became a standby. After `deploy` had returned, its timer overwrote what the new
  version had written.
- **Cause:** Only the process itself stopped a standby's writes. The store's floor rose when the standby exited. The case passed once modules had to
  be `Resumable` to stand by, but the cause remained for those.
- **Fix:** Nodes report when a standby has closed its modules. Once every leased machine has, the leader raises the store's floor, and only then ends
  the rollout. A write takes its version from the work that makes it, as it begins. So an adopted process writes under its new number even before its
  orders come, and a closed replica's leftovers never do. The process's own deadline for the writes of `Close` is gone.
- **Cost:** A shard that is down, or a silent machine's lease, delays the end of a rollout that leaves a standby.
- **Test:** `TestBlueMayWriteUntilItHasClosedAndNeverAfterTheRollout`, `TestWorkThatProvesAnAdoptionWritesUnderTheNewNumber`, and a new rule and
  mutant in `rollout/sim`. `TestAProcessThatHearsLateOfItsStandbyWritesNothing` now raises the floor, as the manager would have.
