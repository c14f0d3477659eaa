# A retry gave new work an earlier task's ID

- **Found by:** a model that tested derived IDs. A task sent four equal refunds over two attempts. The last two got the IDs of the first two, so an outside system would drop them.
- **Cause:** The runtime took an equal argument in a later attempt for the same task.
- **Fix:** The program [names each such task](../task-ids.md#the-program-names-each-task), or the first attempt is refused.
- **Tests:** `TestATaskThatAnAttemptMayLeaveBehindNeedsItsOwnName` and `TestARetryThatGoesOnGivesNewWorkNewIDs`.
