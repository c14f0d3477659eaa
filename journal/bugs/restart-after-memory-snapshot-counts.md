# A server that restarts after a snapshot of memory counts by its old mark

- **Found by:** a tester, which is a model. A host went back to a snapshot from just before its only witness was cut off. Its restarted server and that witness elected a leader, and 20 confirmed records were lost.
- **Cause:** The mark fitted the disk, since both had gone back, and the witness had seen nothing since.
- **Fix, in part:** The heir [compares its host's clock with the witness's](../old-disks-and-old-majorities.md#a-restart-after-a-snapshot-of-memory), and drops the mark if the host has lost time. If the clock is kept, nothing tells it from a crash.
- **Tests:** `TestRuleAnHeirWhoseHostHasLostTimeDoesNotCount` and `TestSimulationOfRestartsAfterASnapshotOfMemory`. `TestARestartAfterASnapshotOfMemoryThatKeepsTheClock` is an expected failure.
