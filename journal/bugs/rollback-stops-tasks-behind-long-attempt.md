# A rollback stopped a kind of task behind its long attempts

- **Found by:** a model testing tasks, indexes and schemas.
- **How it showed:** Each replica of a `Resumable` module had one long attempt. After a deploy and its rollback, none of 20 due tasks ran in 75 s.
- **Cause:** An adopted replica starts its background work again once the last version's has returned. The runner of tasks is such work, and returns only after its attempts.
- **Fix:** The new runner starts beside the old one. They share the replica's places, so `Concurrency` still holds.
- **Test:** `TestARollbackRunsTasksBesideTheAttemptsThatItAdopts`.
