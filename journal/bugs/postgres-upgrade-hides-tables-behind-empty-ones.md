# An upgraded PostgreSQL shard hid its tables behind empty ones

- **Found by:** a model trying to break the fixes.
- **How it showed:** After the upgrade, a shard whose tables lay in a later schema of the search path served no records.
- **Cause:** The table that names the owning cluster was created in the path's first schema, and the shard's tables were then created beside it.
- **Fix:** The owner's table is created in the schema that holds the shard.
- **Cost:** None.
- **Test:** `TestAnotherClustersDatabaseIsRefused`.
- **Notes:** The check of ownership, a fix of this release, caused it. It was never released.
