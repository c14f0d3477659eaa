# A retry gave new work an earlier task's ID

- **Found by:** a model that tested derived IDs. A task sent four equal refunds over two attempts. The last two got the IDs of the first two, so an outside system would drop them.
- **Cause:** The runtime took an equal argument in a later attempt for the same task.
- **Fix:** `Send` refuses the second equal task of an attempt, unless `placewell.Named` tells the two apart. A first fix demanded a name for every task, and broke programs that were right. [The options](../task-ids.md#the-program-names-equal-tasks) are recorded.
- **Tests:** `TestEqualTasksThatAnAttemptMayLeaveBehindNeedNames` and `TestARetryThatGoesOnGivesNewWorkNewIDs`.
