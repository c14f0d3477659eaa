# A clone from before a restore took the real store's place in the backup

- **Found by:** a model trying to break [the rule for clones](cloned-rehearsal-hides-real-writes.md).
- **How it showed:** Every disk was copied, and the real store was later restored in place. A rehearsal started from the copies, in a separate network that reached the target. Neither `status` showed a problem.
  A later restore had 0 of 200 real records, and all 200 of the rehearsal's.
- **Cause:** The target guessed which of two clusters was the real one, by the order in which they had come. Each rule for that had an order that defeated it.
- **Fix:** The turns, the order of chains and the marks for copies are gone, and nobody is stopped.
  - The managers log the chains that they see their store write. The shards note that history in the target, and put no base in a chain until it is noted.
  - A history succeeds another if it has all of that one's chains. That does not hold if it forked from one and served with no command, or if the other's shards still hear their managers afterwards.
  - Two histories with no successor are a contest. Both clusters show a problem, nothing is pruned, and `backup verify` needs `--history`.
  - A restore reads the history that its own managers logged. Managers that cannot know, since they were restored or their log may be old, refuse unless only one fits.
  - Each leader signs its chain. If a copy of the shard signs it too, both leave it, so that their segments do not alternate.
- **Cost:** A contested cluster must move to an empty target. A second loss of everything needs `--history`, if the managers' backup is from before the first.
  A new chain's first base, and so the cut after a restore, comes up to 3 s later, and waits for the managers.
- **Rejected on paper:** Notes that each shard writes alone cannot say which chains belong together, since a clone may come first on one shard and second on another.
  A flag that ends a contest in place would let a slip in the rehearsal silence the real backup.
- **A hole in the first version:** A leader that could not sign its chain did nothing, so a full target was never pruned. `TestALeaderCanPruneATargetThatTakesNothing` covers that.
- **Another:** [Restored managers missed a lost shard's chain](restored-managers-miss-lost-shards-chain.md).
- **A third, by reading:** Old disks that awaited their verdict counted as serving, which contested the target. `TestAForkIsNotJudgedWhileItsShardIsInDoubt` failed without its fix.
- **The same cause:** A model found that a stray shard which woke put the real cluster in an earlier turn, and so hid a part of its history. A stray now changes no history (`TestRestoresOfALostClusterContestNothing`).
- **What is no fork:** A clone from the original's very last disks is a restart, unless the original runs again. So is a clone of the managers that restores the store once the original is wholly lost.
- **Test:** `TestASnapshotFromBeforeARestoreHidesNothing` and the rest of its file, `TestAContestedBackupIsAProblemAndGoesOnUnpruned` and `TestAShardLeavesAChainThatACopyOfItHasEntered`.
  They use the new calls, so they cannot run on the earlier code. The three expected failures that they replace showed the same orders of events failing there. All passed 20 times under the race detector on busy cores.
