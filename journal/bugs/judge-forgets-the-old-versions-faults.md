# The judge blamed a version for what the one before had done too

- **Found by:** a trial of copies on real processes. Background work failed under every version. After a later deploy had been dropped, `history` said that the serving version had regressed for that.
- **Cause:** The judge learned of the old version's failing work, crashes and memory only from its processes, which are gone soon after the cut. A watch that began later took none to have been usual.
  So an election just after the cut could also roll a good build back, as the model then showed for each of the three.
- **Fix:** The notes carry all three to the next leader. A watch that is taken up again with no notes compares only requests.
- **Tests:** `TestANewLeaderKnowsWhatTheOldVersionsProcessesDid` and `TestADroppedDeployMakesNoRegressionOfAJobThatAlwaysFailed`.
