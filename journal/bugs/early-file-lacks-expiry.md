# A file that was taken just after a deploy lacked the table's expiry

- **Found by:** a model testing recoveries and upgrades, as a lead.
- **How it showed:** After the restore of a `backup store` from within a second of the first deploy, the table kept its records for ever.
- **Cause:** The file took the tables' fields and expiries from a shard's seal, to which the managers copy them only at their next look.
- **Fix:** The command has the managers complete the seal from their log.
- **Cost:** One more call for each backup.
- **Test:** `TestAFileHasTheHistoriesThatTheShardsHaveYetToHearOf`.
