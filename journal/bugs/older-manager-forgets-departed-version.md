# A manager of v0.7.0 ended the lease of a version that had departed

- **Found by:** a model trying to break [a fix](bad-build-writes-on-behind-long-request.md), of which this was a regression.
- **How it showed:** An upgraded leader let a version leave by itself. A manager of v0.7.0 took over during its `Close`, and 13 of 100 events were stored.
- **Cause:** That release drops the list of departed versions, and so did not wait for this one. We had taken that loss to be harmless.
- **Fix:** No version leaves ahead of the others until every manager is upgraded. The same tester saw that one silent shard delayed the end of every later departed version's lease, which it no longer does.
- **Cost:** In mid-upgrade, one long request keeps later versions alive, as in v0.7.0.
- **Tests:** `TestNoVersionDepartsWhileAManagerWouldForgetIt` and `TestASilentShardKeepsNoDepartedVersionLeased`.
