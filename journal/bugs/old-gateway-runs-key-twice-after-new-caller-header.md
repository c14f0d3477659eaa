# An old gateway ran a key twice after a new CallerHeader

- **Found by:** a model trying to break the fixes.
- **How it showed:** A retry through a gateway of v0.5.0 ran again after a deploy or rollback that changed the header.
- **Cause:** That gateway neither writes nor reads a key's [binding](new-caller-header-runs-key-twice.md).
- **Fix:** The managers log when they last knew of such a gateway. They refuse a deploy or rollback that changes the header until its keys have expired.
- **Cost:** After an upgrade, the change waits for twice `--keep-keys`, which is 12 hours by default. The wait is measured by the managers' date.
- **Test:** `TestAChangeOfCallerHeaderWaitsForTheKeysOfEarlierGateways`.
