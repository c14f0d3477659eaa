# `task drop --all` could drop tasks that it had released itself

- **Found by:** a tester, which is a model, as a lead, before keyed tasks were released.
- **Cause:** Dropping a failed task lets the next with its key run. If that failed while the command was still reading, it was dropped too, though the operator had never seen it.
- **Fix:** A drop or retry of failed tasks changes only the first that it finds of each key.
- **Test:** `TestADropOfFailedTasksLeavesThoseThatItHasReleased`.
