# `task drop` misses the task of a staged commit

- **Found by:** a tester, which is a model. It killed one of two shards' leaders under load. `task drop --all` then exited with 0, and left the tasks of up to seven bookings that had been told `done`. A deploy's check for stored tasks missed them too.
- **Cause:** `kv.Clear` resolved only the locks of transactions that had ended, and passed over a staged commit. A queue's reader skips a locked task.
- **Fix:** `kv.Clear` waits for the decision, or fails after 10 s. [Every other reader](../staged-commit-readers.md) was checked. The commands also cleared locks only for waiting and held tasks,
  although a commit can finish or cancel a task in any state. They now do so for all.
- **Test:** `TestReadersThatPassLocksWaitForAStagedCommitOrFail`.
