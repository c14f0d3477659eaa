# A clean restart stopped a group that had lost a zone

- **How it showed:** With one replica of three down, a restart of another stopped the group until the first returned.
- **Cause:** A restarted replica counted only once a majority without it had admitted it.
- **Fix:** [Tokens from a clean stop](../clean-stops.md).
- **Tests:** `TestCleanRestartsWhileAMemberIsDown`, `TestADiskFromACleanStopCountsOnce` and `TestSimulationOfCleanStops`.
