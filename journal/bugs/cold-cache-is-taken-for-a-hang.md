# Fixed: a cold cache, or a dead machine, was taken for a hang

- **Found by:** a tester, which is a model. The same code was dropped because its first request takes 2.5 s.
- **Cause:** The runtime cancelled each copy after 2 s, and reported that as no answer. It reported a lost connection in the same way.
- **Fix:** The new version's copy has its route's whole timeout. A lost one counts only beside a crash, and a timeout only if no machine has gone silent. See [the design](../true-trials.md).
- **Tests:** `TestOnlyWhatRepeatsOrLastsCountsAsAHangOrAsSlow`, `TestAMachinesFaultIsNotTakenForACrashOrAHang`, `TestTheCutWaitsForAnOverdueCopyToReachTheDefaultTimeout`.
