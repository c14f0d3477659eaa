# A zone could be evacuated into no room, or for being upgraded first

- **Found by:** a model reading the code. No release had it.
- **How it showed:** Only in tests of the controller. In an upgrade, `restartable` would then have waited for the "lossy" zone until it timed out.
- **Cause:** Drained machines counted as idle cores, and nodes of v0.6.0, which count no loss, as losing nothing.
- **Fix:** Drained machines are no room, and no zone is lossy while an older node is up.
- **Test:** `TestDrainedMachinesAreNoRoomForALossyZonesWork` and `TestAnUpgradedZoneDoesNotStandOutAgainstOlderOnes`.
