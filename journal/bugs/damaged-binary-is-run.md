# A node ran a damaged binary

- **Found by:** a model testing faults of disks, logs and hosts.
- **How it showed:** With one bit of its stored copy changed, a restarted node answered 99 of 100 requests wrongly. A copy that was cut short or
  deleted was never fetched again.
- **Cause:** A file was hashed only as it arrived, and afterwards only looked for.
- **Fix:** A file is hashed when its store opens, when it is passed on, before a manager counts it toward a majority, and before a node runs it for a
  new version, a later slot or a restart. A damaged one is deleted and fetched again.
- **Cost:** A restart of a process hashes its binary first.
- **Test:** `TestADamagedFileIsNoticedWhenItIsUsedAndCanBeReplaced` and `TestADamagedBinaryIsFetchedAgainBeforeARestart`.
