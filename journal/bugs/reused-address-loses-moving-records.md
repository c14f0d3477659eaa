# A move gave its records to the shard that had taken over an address

- **Found by:** a model that replaced servers during a `shard add`.
- **How it showed:** Up to 1,196 of 20,000 confirmed records read as absent, sometimes with no word in `status`.
- **Cause:** A link took whichever server served at an address. The wrong shard skipped the records that it did not await, and said OK.
- **Fix:** [Every connection names its shard, and every transaction checks it](../identity.md).
- **Cost:** A comparison for each operation, and a read of the shard's settings each time that a client looks for its leader.
- **Test:** `TestAMoveOutlastsAnAddressThatLeadsToAnotherShard`, `TestAServerDoesNoWorkThatNamesAnotherShard` and `TestALinkUsesNoServerOfAnotherShard`.
