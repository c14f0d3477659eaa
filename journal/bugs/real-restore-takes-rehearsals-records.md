# The real restore brought back a rehearsal's records

- **Found by:** a model testing the fix for rehearsals.
- **How it showed:** The store was lost while its managers ran. The restore was rehearsed first, at the real addresses in a separate network. The real one then had the 200 test records.
- **Cause:** Only a shard marked a later turn as a copy's, and the real cluster had none left.
- **Fix:** `restore store` and `restore table` mark the turns that follow their own cluster's, before they list the backup.
- **Cost:** They fail if such a mark is due and the target cannot be written.
- **Test:** `TestManagersThatHaveLostTheirStoreStillOutliveARehearsal`.

The first test failed with the rule removed, and each passed 20 times under the race detector on busy cores.
