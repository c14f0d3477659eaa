# An old gateway ran a key twice after a new CallerHeader

- **Found by:** a model trying to break the fixes.
- **How it showed:** A retry through a gateway of v0.5.0 ran again after a deploy that changed the header.
- **Cause:** That gateway does not look under the former header.
- **Fix:** Such a deploy is refused while a node that is up runs an earlier release.
- **Cost:** The change waits for the upgrade.
- **Test:** `TestAChangeOfCallerHeaderWaitsForEveryNodeToBeUpgraded`.
- **Notes:** A rollback is not refused, so that part is open, and has no test.
