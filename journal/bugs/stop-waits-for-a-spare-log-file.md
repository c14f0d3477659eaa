# A replica's stop waited for a whole spare log file

- **Found by:** `TestBackupsFromAfarAtOnce`, which failed once under the race detector on two cores and a shared disk: "the replica has stopped, but its files stay open".
- **Cause:** Once a log has 64 KiB, its replica fills the next file with 16 MiB of zeros, in 64 pieces with a sync and a rest for each. A stop waited for them all, and gives up after 10 s.
  So at 160 ms a piece, a healthy server ended with an error that blamed its disk. The failure left no stacks, so this cause was found by reading, and another is possible.
- **Fix:** The filling ends after the piece that is under way. The next start removes the partial file, as it does after a crash.
- **Test:** `TestAStopAbandonsTheLogFileThatIsBeingPrepared`. The stop waited for 64 pieces before the fix, and now waits for one.
