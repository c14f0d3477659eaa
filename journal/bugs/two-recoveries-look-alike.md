# Members could not order two recoveries of the managers

- **Found by:** a model testing the fix for [a witness that was left out](recover-misses-living-witness.md). It was never released.
- **How it showed:** A group was recovered from a survivor that had missed earlier recoveries. If it had missed one, members later obeyed the disks of that one. If it had missed two, they refused it.
- **Cause:** A recovery was named by its count and term, and both follow from the survivor's log alone.
- **Fix:** It is named by the version number that it takes from the date, and a later one wins. One whose count has not risen must also follow an entry of the
  leader that the command elected, since an old group can catch the count from a recovered member.
- **Cost:** After a recovery from such a survivor, members refuse the managers if their clocks are set before the last recovery. They must then be restored. The guarantees assume a date
  that is about right, and with that one the managers could use a version's number twice, so the refusal is wanted.
- **A hole:** That first leader had to log the recovery itself, so members also refused the managers if it died at once. Any later leader now looks for that leader's entry in its log.
- **Tests:** `TestAMemberRefusesALeaderThatLacksARecovery` and `TestARecoveryStaysCommandedWhenItsFirstLeaderDies`.

The first test failed with the rule removed, and each passed 20 times under the race detector on busy cores.
