# A build whose Job always panicked was called good

- **Found by:** a model, in an earlier round.
- **How it showed:** The judge looked only at requests.
- **Fix:** Its case passes on the rebuilt code, in which repeated failures of a task that was not failing before make a version bad.
- **Test:** `TestBadBuildsAreUndone`, row "a job panics".
