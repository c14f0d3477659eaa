# Restored managers said that older versions were gone without a machine that joined after the backup

- **Found by:** a model testing recovery, as a lead. It was shown in a test.
- **How it showed:** Such a machine was cut off through the restore. `OlderVersionsGone` became true while its old processes could still use the program's own database.
- **Cause:** The managers waited for every machine that they listed, and the backup did not list it.
- **Fix:** After a restore, a recovery or a second founding, the flag stays false until the operator runs `placewell remove --unlisted`. A notice asks for that.
- **Not taken:** Asking the other nodes or the store misses a machine whenever those that knew of it are lost or cut off too. If the backup is all that is left,
  nothing tells this from a fleet that never had the machine. Ending processes when a lease lapses would miss a paused machine, and
  [costs too much](older-versions-gone-while-old-runs.md).
- **Cost:** One more command after each restore, for a program that uses the flag.
- **What is left:** Managers that are founded again with no backup are [covered since](refounded-managers-overlook-old-machine.md), but for one case.
- **Test:** `TestRestoredManagersAwaitTheWordOfAMachineThatJoinedAfterTheBackup`. As an expected failure it wanted a notice with the machine's name, which no
  manager can know. It now wants the notice without a name, and also checks a new leader, a new version and the command.
