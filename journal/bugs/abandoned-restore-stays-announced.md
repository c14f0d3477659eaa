# A restore that ends before it stops a shard is still reported as under way

This bug is open.

- **Found by:** a model, by reading.
- **Cause:** A restore from a continuous backup announces itself just before it stops the shards, and only a new generation ends the announcement.
- **Cost:** The store serves, but `status` asks for the restore again. By reading, the judge also takes that for an outage of the store, and so may excuse a bad release.
- **Test:** `TestARestoreThatStopsNoShardLeavesNoFault`, an expected failure. It checks only `status`.
