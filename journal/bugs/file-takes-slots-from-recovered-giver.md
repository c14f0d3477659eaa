# `backup store` could take moved records from a giver that had gone back

- **Found by:** a model testing backups, by reading. It was shown in a test.
- **How it showed:** If a giver was recovered to before a grant, both it and the taker owned the slots, and the file had those of the shard with the
  higher number.
- **Cause:** The backup assumed that a slot has one owner.
- **Fix:** Of two owners, the one to which the map gives the slot counts, as in a continuous backup.
- **Cost:** None.
- **Test:** `TestABackupTakesNoSlotFromAGiverThatWentBackToBeforeItsGrant`.
