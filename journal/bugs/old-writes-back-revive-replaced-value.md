# Old writes that ended where they began brought back the new version's value

**Superseded** by [one form for a record](../one-form.md), which deleted the merge and its tests. That closed what this entry left open, as `TestAnOldWriteThatEndsWhereItBeganIsWhatTheNewVersionReads` shows.

- **Found by:** a model trying to break the merge.
- **How it showed:** The new version stored 1050 cents. The old one wrote 0 dollars and then 10, and the new one read 1050 cents, where `up` gives 1000.
- **Cause:** The merge compares the old form with the base, so writes that cancel out look like none. v0.5.0 had no merge, and gives 1000.
- **Fix:** A write that brings a part back to its value in the base stores a detour, which lists whole values from in between.
  The merge keeps only what the detour does not affect either. A detour shares its base's ID, so it goes with the base, and the format is not raised.
- **Cost:** An old write to a record that has a base decodes three or four more values. A record with a detour has four forms until the next new write.
- **Test:** `TestOldWritesThatEndWhereTheyBeganReviveNothing` was an expected failure. `TestADetourGoesWithItsBase` checks the sweep.
- **Not taken:** Dropping the base would lose the new fields. Putting the value from in between into the base itself would leave a derived field stale:
  after 1, 5, 1 and 6, a flag for "over 3" would look unaffected.
- **What is left:** An old build with the library of v0.5.0 stores no detour, and no fix can tell its writes apart. Writing 0 dollars, then 10, then
  counting a visit leaves the same bytes as counting the visit alone. The first needs 1000 cents and the second 1050, and a conversion that compares with
  `previous` is as blind. `TestWritesOfAnOlderLibraryThatEndWhereTheyBeganReviveNothing` is expected to fail. A build that undoes a change also
  drops the detour, when it renews the base that it keeps for the other build. A detour's size is also limited, as
  [detour-of-unwritten-state-erases-field.md](detour-of-unwritten-state-erases-field.md) explains.
