# Restored managers let old disks serve without hearing a paused machine

- **Found by:** a model testing [the wait for silent machines](old-disks-lose-writes-unnoticed.md). It was never released.
- **How it showed:** The shard returned from snapshots and the managers from a backup, while a machine was paused. A confirmed record read as absent, and the shard served on after the machine woke.
- **Cause:** Restored managers counted only machines that had spoken to them, since those of a backup may be long gone.
- **Fix:** That exception is deleted. A connected node that the log has no lease for is asked too. That gap was found by reading, and has no test.
- **Cost:** After a restore or recovery of the managers, a shard that has restarted waits for each machine that their log lists, or for `shard vouch`.
- **Open:** The log cannot name a machine that joined later. To wait for those, every such restore would need an operator's word, which was not tried. A machine that
  wakes late may also end its old processes before they have testified. `TestRestoredManagersWaitForASilentMachineThatJoinedLater` is expected to fail.
- **Test:** `TestRestoredManagersWaitForASilentMachineOfTheirBackup`, which was seen to fail without the fix.
