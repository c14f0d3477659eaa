# A rollback during an upgrade crashed the managers of v0.5.0

- **Found by:** a model testing the unreleased changes.
- **How it showed:** Each old manager that took the lead panicked at the rollback's cut.
- **Cause:** Carried settings make a new build, which v0.5.0 does not find among the earlier ones.
- **Fix:** Until every manager is upgraded, a rollback restores the earlier settings, as v0.5.0 does, and says so.
- **Cost:** A key that was rotated since must be deployed again after such a rollback.
- **Test:** `TestARollbackMakesNoNewBuildUntilEveryManagerIsUpgraded`.
