# A killed import can write late

- **Found by:** the model that made [an import write as a holder](../import-and-export.md#stopping-a-batch), by reading. Another reproduced it against the store in memory.
- **How it shows:** The command is killed while a process that is cut off or paused has its batch. An hour later the store still takes a write of that batch, which with `--replace` can undo a later one. Up to 128 lines can be under way.
- **Cause:** Only the command, or the table's next import, dismisses the holder.
- **Fix:** The command rewrites its permit every second while it waits for a batch. The leading manager reads the permits every 2 s, and dismisses the holder of one that has not changed for 5 s.
  So the store refuses the batch within 10 s of the kill, or of a new leader's start. An early dismissal is safe, since a command that still runs repeats its batch under a new holder.
  A command of v0.9.0 has no permit, and a job's permit is left alone.
- **What is left:** Those 10 s, since no one learns of a death at once, and any time in which a shard does not answer.
- **Options that lost:** Neither was built.
  - A permit that expires stops only the writes that have yet to read it, and a process can be paused just after that.
  - The process could ask the command whether it lives, between each line's read and its conditional write. No late line would then replace a later record. But each try would
    take a round trip to the operator's host, so a line for a busy key might never win.
- **Cost:** One scan of the permits every 2 s, and a read and a write each second while an import runs.
- **Tests:** `TestTheManagersDismissAKilledImportAndNoJob` and `TestAKilledImportWritesNothingAnHourLater` fail without it. `TestAnImportThatRunsIsNotDismissed` covers the renewal.
