# A task that gave up stopped its module's background writes

- **Found by:** a tester, which is a model, before `OnGiveUp` was released. After one task had given up, every write with the context of its module's open function was refused.
- **Cause:** The runtime's transaction that replaces the task shared its code with an atomic attempt, and so marked the module as one that takes part in transactions.
- **Fix:** Only a transaction that runs the task's own function marks it.
- **Test:** `TestGivingUpLeavesAModuleItsContextOfOpen`.
