# Managers of v0.4.0 dropped what the catalog keeps

- **Found by:** a model checking the last release's promises.
- **How it showed:** Managers that were taken back to v0.4.0 rewrote the state without the fields that they did not know, and a kept field was erased.
- **Cause:** The state had gained fields under the same format.
- **Fix:** An earlier commit raises the format once every manager is upgraded, and older managers stop at it.
- **Cost:** Managers cannot be downgraded after that.
- **Test:** `TestLaterFormatStopsTheReplica`, and `TestUpgradeRestoresEarlierBackups` in e2e/scenario.
