# `status` counted fewer held tasks than `task list` showed

- **Found by:** a tester, which is a model, as a lead. After a restore, the two said 9 and 26.
- **Cause:** No runner marks a restored task that waits behind another with its key. The list took it for held, and the count for waiting.
- **Fix:** The count follows the list.
- **Test:** `TestRestoredTasksHoldUpTheNewOnesWithTheirKey`.
