# A replica that never caught up was healthy

- **How it showed:** An empty replica copied 8 million records over a slow link, under writes. `await` said that it was at work while it was 100,000
  entries behind, and it began one copy after another. Restarting the other follower then stopped the shard.
- **Cause:** Health meant trust, which a copy of the state gives. The leader kept only 128 MiB of log for the copy.
- **Fix:** [One verdict](../replica-health.md) that includes the lag, and [a log that is kept on disk](../catch-up.md).
- **Tests:** `TestALeaderJudgesAMemberThatFallsBehind`, `TestAGroupThatCannotCommitIsNotHealthy` and `TestACopyOutlastsTheLogInMemory`.
