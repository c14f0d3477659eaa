# Open: old writes that end where they began bring back the new version's value

- **Found by:** a model trying to break the merge.
- **How it showed:** The new version stored 1050 cents. The old one wrote 0 dollars and then 10, and the new one read 1050 cents, where `up` gives 1000.
- **Cause:** The merge compares the old form with the base, so writes that cancel out look like none. v0.5.0 had no merge, and gives 1000.
- **Why it is open:** There was no time to try a fix. The record does not show such writes, and a build of v0.5.0 cannot be made to mark them.
- **Test:** `TestOldWritesThatEndWhereTheyBeganReviveNothing` is expected to fail.
