# A pause during a clean stop leaves no tokens

- **Found by:** a model that repeated `TestCleanRestartsWhileAMemberIsDown` while it paused the process.
- **How it showed:** With one member dead, another was stopped and rebooted, and never counted again. That happened in 5 of 36 runs with frequent pauses of 1.1 s.
- **Cause:** A stop waits a second for its witnesses and its disk, and the pause used that second up.
- **Fix:** The waits of a stop count only the time in which the process runs. Then 48 of 48 runs passed, with 18 pauses in that wait. A disk that takes over a second can still leave no tokens.
- **Test:** `TestAPauseDoesNotUseUpTheWaitOfAStop`.
