# A restored task gave its child a new ID

- **Found by:** a model that used the product as a new user would. An atomic task sent a refund task, which gave its `TaskID` to a payment provider, as the manual advises. After a restore both ran again, and the provider paid twice.
  A plain retry of a task that is not atomic did the same, with no restore.
- **Cause:** Each `Send` drew a random ID.
- **Fix:** The ID is [derived from the sender's](../task-ids.md).
- **What the fix would have broken:** Two records can now have one ID. An operator's `retry` gave all its tasks one date, so two such records got one name when they were claimed, and one was lost. Each now gets its own date.
- **Tests:** `TestATaskThatRunsAgainGivesItsChildrenTheSameIDs`, `TestATasksIDDependsOnlyOnWhatItsArgumentSays`, `TestATaskThatIsSentAgainAfterAnErrorKeepsItsID` and `TestARetryKeepsBothRecordsOfOneID`. Each was seen to fail without its fix.
