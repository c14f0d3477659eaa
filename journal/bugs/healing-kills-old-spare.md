# A spare of v0.7.0 got a seat in an upgraded group, and exited

- **Found by:** a model testing upgrades and operators' procedures.
- **How it showed:** `replace` exited with 0, and the spare stopped at the new format. One more death stopped the shard. Healing chose such spares too.
- **Cause:** Nothing looked at a spare's release. Healing waited only for old store servers that answered no poll, as those of v0.6.0 did.
- **Fix:** A server of an earlier release is no spare, and `status` says to upgrade it. `replace` and the group's leader both refuse it. Healing asks each member that answers for its release.
- **Tests:** `TestAServerOfThePreviousReleaseIsNoSpare` and `TestUpgradeIsNotUndoneByAnOldSpareOrBySnapshots`.

The unit test was seen to fail without the fix, and was run 20 times with the race detector. The test of the upgrade was run once, with the fix.
