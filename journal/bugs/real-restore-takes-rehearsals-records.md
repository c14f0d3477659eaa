# The real restore brought back a rehearsal's records

- **Found by:** a model testing the fix for rehearsals.
- **How it showed:** The store was lost while its managers ran. The restore was rehearsed first, at the real addresses in a separate network. The real one then had the 200 test records.
- **Cause:** Only a shard marked a later turn as a copy's, and the real cluster had none left.
- **Fix:** The target keeps [a history for each cluster](clone-from-before-restore-keeps-shipping.md), and the commands ask the managers which is theirs. At first they marked later turns as copies.
- **Test:** `TestManagersThatHaveLostTheirStoreRestoreNoRehearsal`.
