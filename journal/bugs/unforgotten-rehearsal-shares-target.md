# A rehearsal that left out `--forget-shards` counted as a real restore

- **Found by:** a model that read the code.
- **How it showed:** The real managers did not answer the rehearsal. At other addresses, it took over any real server or node that it reached while
  they were silent. In a separate network with the real addresses, it shipped to the real target, and the instants at which both shipped restored its records.
- **Cause:** The absence of a flag, and silence, were taken to mean that the real cluster had ended.
- **Fix, for members:** A restore at new addresses is refused unless it has `--take-over` or `--forget-shards`. Members follow managers of their lineage at
  other addresses only if those had `--take-over`, which covers a backup whose addresses the real managers have left.
- **Fix, for the target:** Each cluster takes a turn in the target before it ships, and each chain is named for the cluster under which it began. A shard
  that hears its managers after it has seen a later turn marks that turn as a copy's. The copy stops, and no catalog lists its chains. No clock is compared.
  The mark is made whenever the real cluster returns, so it may be down while the rehearsal runs. `--take-over` decides the other way.
- **Cost:** A restore at new addresses needs a flag. Each shard lists one small folder of the target each second. A restored store prunes nothing in the
  first 10 s of a lead.
- **Test:** `TestManagersRestoredElsewhereTakeOverForGood`, `TestAMemberFollowsOnlyManagersThatTookItsOwnsPlace`,
  `TestATwinOfTheStoreLeavesTheBackupToTheOriginal`, `TestACopyOfTheClusterThatKeepsItsStoresNumberHidesNoInstant` and those of `archive.Tenant`.
- **What failed:** Restored managers first shipped nothing until a new `backup start`. That left a real recovery with no backup, and a second loss took 200
  of 200 records. Judging by whose instants go further was rejected on paper, since a lost shard's clock may have been ahead.
- **What is no rehearsal:** If the real managers and store are both lost before it sees the copy's turn, then the copy is a restore in place of a lost cluster, and keeps the target.
- **On real processes:** With the real cluster paused while a twin in another network namespace was restored and written to, a later restore had only the real records.
  That run showed that the doubt about a restored plan hid a shard's own problem in `status`. `TestADoubtedPlanHidesNoFailureOfTheBackup` covers that.

The tests outside e2e failed with the rules removed, and passed 20 times under the race detector beside a CPU load. The one in e2e passed, but ran fewer times, and not without the fix.

**Expected failure.** `TestARehearsalLosesTheTargetEvenIfTheWholeClusterIsLost` shows that a rehearsal keeps the target once the real managers and store are both lost. It did so in 20 of 20 runs with the race detector, beside a CPU load.
