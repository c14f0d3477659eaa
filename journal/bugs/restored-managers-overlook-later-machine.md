# Restored managers say that older versions are gone without a machine that joined after the backup

- **Found by:** a model testing recovery, as a lead. It was shown in a test.
- **How it shows:** Such a machine is cut off through the restore. `OlderVersionsGone` becomes true while its old processes may still use the program's own database.
  They cannot serve or write to a table.
- **Cause:** The managers wait for every machine that they list, and the backup does not list it.
- **Open.** If the backup is all that is left, nothing tells this from a fleet that never had the machine. The only safe rule is to keep the flag false after every restore
  until an operator says otherwise, which needs a new command. Ending processes when a lease lapses would miss a paused machine, and [costs too much](older-versions-gone-while-old-runs.md).
- **Test:** `TestRestoredManagersAwaitTheWordOfAMachineThatJoinedAfterTheBackup` is expected to fail.
