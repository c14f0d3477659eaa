# A sweep removes a mark that is being made

- **Found by:** a model that repeated `TestCrashesWhileAMemberIsDown` under stalls, after it had failed once in CI.
- **How it showed:** With one member dead, another crashed, and never counted again. No write was lost. It had run with no mark, and had only logged a warning.
- **Cause:** Once a user has over 1,024 files in `/dev/shm`, each start removes those that were used longest ago. A file that another process had just created had no time of use yet, so it came first.
  A trace caught one such removal. The commit that a store server keeps there could be lost in the same way. A slow sweep could also remove a file that had been used since it looked.
- **Fix:** A file that has never been used is as old as its last write, and a sweep reads the time again before it locks a file.
- **Test:** `TestACellThatIsBeingMadeIsNotRemoved` and `TestASlowSweepSparesACellThatWasUsedMeanwhile`.
