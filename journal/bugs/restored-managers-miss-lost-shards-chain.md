# Restored managers took the store back to a lost shard's earlier chain

- **Found by:** a model trying to break [the histories of a backup](clone-from-before-restore-keeps-shipping.md), which caused it.
- **How it showed:** Shard 2 began a chain after the managers' backup. It was lost with the managers, and shard 1 survived. The default restore had 0 of 200 later records, though the target held them.
- **Cause:** The restored managers called a history their own after seeing only one shard. It lacked the other's last chain.
- **Fix:** A history is theirs only once they have seen every shard write. Each shard also tells them which chains were written beside its own, so a reset of the lost shard keeps that one's past.
- **Cost:** Each shard's account lists those chains. If the survivor was silent when the lost chain began, and until the loss, the target counts as contested and the restore asks for `--history`.
- **Test:** `TestRestoredManagersLearnALostShardsChainFromOneThatSurvives` and `TestRestoredManagersDoubtTheirHistoryUntilTheyHaveSeenEveryShard`. Both failed without the fix, and passed 20 times under the race detector on busy cores.
