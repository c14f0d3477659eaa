# A rehearsal that left out `--forget-shards` counted as a real restore

- **Found by:** a model that read the code.
- **How it showed:** The real managers did not answer the rehearsal. At other addresses, it took over any real server or node that it reached while
  they were silent. In a separate network with the real addresses, it shipped to the real target, and the instants at which both shipped restored its records.
- **Cause:** The absence of a flag, and silence, were taken to mean that the real cluster had ended.
- **Fix, for members:** A restore at new addresses is refused unless it has `--take-over` or `--forget-shards`. Members follow managers of their lineage at
  other addresses only if those had `--take-over`, which covers a backup whose addresses the real managers have left.
- **Fix, for the target:** It keeps [a history for each cluster](clone-from-before-restore-keeps-shipping.md).
- **Cost:** A restore at new addresses needs a flag.
- **Test:** `TestManagersRestoredElsewhereTakeOverForGood`, `TestAMemberFollowsOnlyManagersThatTookItsOwnsPlace`,
  `TestATwinOfTheStoreHidesNothingOfTheOriginal`, `TestAClusterThatOutlivesItsRehearsalRestoresItsOwnHistory` and `TestARehearsalIsNotRestoredUnaskedEvenIfTheWholeClusterIsLost`.
- **What failed:** Restored managers first shipped nothing until a new `backup start`. That left a real recovery with no backup, and a second loss took 200
  of 200 records. Judging by whose instants go further was rejected on paper, since a lost shard's clock may have been ahead.
  Then each cluster took a turn in the target, and one that outlived a later turn marked that as a copy's. A rehearsal kept the target if the real cluster was lost before it saw that.
- **On real processes:** With the real cluster paused while a twin in another network namespace was restored and written to, a later restore had only the real records.
  That run showed that the doubt about a restored plan hid a shard's own problem in `status`. `TestADoubtedPlanHidesNoFailureOfTheBackup` covers that.
