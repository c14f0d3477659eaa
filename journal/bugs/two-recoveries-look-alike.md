# Members could not order two recoveries of the managers

- **Found by:** a model testing the fix for [a witness that was left out](recover-misses-living-witness.md). It was never released.
- **How it showed:** A group was recovered from a survivor that had missed earlier recoveries. If it had missed one, members later obeyed the disks of that one. If it had missed two, they refused it.
- **Cause:** A recovery was named by its count and term, and both follow from the survivor's log alone.
- **Fix:** It is named by the version number that it takes from the date, and a later one wins. One whose count has not risen must also have been logged by the
  leader that the command elected, since an old group can catch the count from a recovered member.
- **Cost:** After a recovery from such a survivor, members refuse the managers if their clocks are set before the last recovery, or if that first leader dies at once. They must then be restored.
- **Test:** `TestAMemberRefusesALeaderThatLacksARecovery`.

The first test failed with the rule removed, and each passed 20 times under the race detector on busy cores.
