# A bad build went on writing behind an older version's long request

- **Found by:** a model testing situations from public bug reports.
- **How it showed:** One slow request ran on version 1. A minute after version 2 had been rolled back, its flusher still wrote ten times a second.
- **Cause:** All older versions retired together, since leases and shards each had only a floor.
- **Fix:** A version whose own requests have ended departs by itself. It settles, exits, has its time to close, and is then named in the grants and in each shard's settings until the floors pass it. A request or an attempt now holds only the version that has its process.
- **The same mistake elsewhere:** An older version's detached work or slow `Close` also kept the bad build writing. The test found the second after the first fix.
- **A new bug:** At first a node counted an adopted request only for its heir. The heir still served, so the floors passed the request's version and it lost its lease, as `TestARollbackOvertakesADrainAndADeploy` showed.
  A node now reports both things: that a version is idle by itself, and what its heir has inherited (`TestABadBuildIsFencedBesideARequestThatItsRollbackHasAdopted`).
- **Cost:** A shard's settings have a new part in format 4. Until a shard has that format, and at one that is added later, only the end of the version's lease stops its writes.
- **Tests:** `TestABadBuildIsFencedWhateverAnOlderVersionStillDoes`, `TestAVersionThatLeavesAheadOfAnOlderOneHasAllItsTime`, `TestAShardRefusesAFencedVersionAndNotThoseAroundIt`, `TestAnAttemptHoldsOnlyItsOwnVersion` and `TestAnAdoptedRequestHoldsOnlyTheVersionThatHasItsProcesses`.
