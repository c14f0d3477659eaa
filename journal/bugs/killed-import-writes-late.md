# A killed import can write late

- **Found by:** the model that made [an import write as a holder](../import-and-export.md#stopping-a-batch), by reading. Another reproduced it against the store in memory.
- **How it shows:** The command is killed while a process that is cut off or paused has its batch. An hour later the store still takes a write of that batch, which with `--replace` can undo a later one. Up to 128 lines can be under way.
- **Cause:** Only the command, or the table's next import, dismisses the holder.
- **Not fixed.** The command could renew its permit, and the managers dismiss a holder whose permit has lapsed. That would bound the delay. Nothing can end it, since no one learns of a death at once.
- **Test:** `TestAKilledImportWritesNothingAnHourLater`, an expected failure.
