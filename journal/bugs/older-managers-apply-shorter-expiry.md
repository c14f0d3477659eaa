# Managers that had missed a deploy applied the shorter expiry before it

- **Found by:** a model testing tasks, indexes and schemas, as a lead, and a model that listed what managers order. It was shown in tests.
- **How it showed:** A deploy lengthens an expiry. The former one still deleted records if the managers were lost within a second of the cut and
  restored, if they returned with old disks while the former version drained, or if a former leader woke from a pause. In the first case they also
  lost the deploy's new fields.
- **Cause:** The seals got the histories only after the cut. The shards refused an old expiry only once their floor had risen, and a pass of expiry
  looked at the log once a second.
- **Fix:** The seals get a version's new fields and longer expiries while it starts, and its cut waits for that on every shard that serves. A seal
  names the latest version, and managers whose log lacks it count as restored. Each page of expiry reads the date, confirms the lead and the expiry,
  and then deletes only what was due at that date.
- **Cost:** A quorum round for each page of expiry. A deploy that adds a field waits for a commit on each shard.
  If such a deploy is dropped by a restore or a generation, its fields and its longer expiry stay in the catalog.
- **Test:** `TestManagersThatLoseACutStillLearnItsFieldsAndExpiry`, `TestAnOldDiskOfTheManagersDoesNotBringBackAShorterExpiry` and
  `TestAPassOfExpiryEndsWithItsLeaderOrItsLimit`.
- **Second fix:** A rollback did not wait for the seals, nor did a deploy while no shard served. Restored managers also went by the first shard that answered.
  Now every cut that lengthens a declared expiry waits until one shard has noted it. Restored managers expire nothing until they have read every seal.
  So such a rollback takes a look at the shards longer, and waits while no shard takes writes. To wait for all shards was rejected, since one
  dead shard would keep a bad build serving. `TestManagersThatLoseARollbackStillLearnItsExpiry` and `TestRestoredManagersLearnAnExpiryFromAShardThatReturnsLate`
  each lost their record without it.
- **Notes:** Healing, vacating and drains needed no change, as `TestOlderManagersTakeNothingFromTheStore` and `TestALateOrderVacatesNoLaterState` show. Erasures
  are covered by `TestRestoredManagersLearnThatANameWasErasedAndUsedAgain`. Settings go back with the build, and nothing but the lost log held the
  later ones.

The new tests passed 20 times under the race detector on busy cores.

**Reported again, and not real.** A model that read [the first check](../check-older-managers.md) took its window of one second for open at v0.8.0, and proposed that the cut wait for the shards.
It does already. The tests above lose the managers at the very cut, and passed three times in three. With both waits taken out of `seals.go`, three of them failed.
That entry's last paragraph was out of date, and now says so. No code changed.
