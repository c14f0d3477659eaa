# A crash stopped a group that had lost a zone

- **Found by:** a model reviewing the known issues.
- **How it showed:** With one zone down, a second store server was killed, and started again at once with its own disk. The shard took no write, and `status` advised
  `recover --accept-data-loss`, although nothing was lost. The managers had the same rule.
- **Cause:** Only a clean stop left tokens, so a replica that had crashed counted only once a majority without it had admitted it.
- **Fix:** [A mark in the host's memory](../crash-marks.md), with tokens that are renewed while the replica runs.
- **Tests:** `TestCrashesWithAMinorityDownCostOnlyAnElection`, `TestCrashesWhileAMemberIsDown` and, on real processes, `TestCrashesWhileAZoneIsDownNeedNoOperator`.
