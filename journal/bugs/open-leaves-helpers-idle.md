# A helper from `open` stayed at a low priority

- **Found by:** a model, in an earlier round.
- **How it showed:** It inherited the priority of the thread that ran `open`.
- **Fix:** Its case passes on the rebuilt code, in which `open` runs at the usual priority.
- **Test:** `TestASubprocessOfOpenHasTheUsualPriority`.
