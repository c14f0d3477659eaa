# A rejected deploy barred the nodes of v0.5.0

- **Found by:** a model trying to break the fixes.
- **How it showed:** A deploy that would have changed `CallerHeader` was rejected for its schema, and such nodes were refused from then on.
- **Cause:** [The mark](late-old-gateway-runs-key-twice.md) was logged before the deploy's later checks.
- **Fix:** It is logged once the rollout has been accepted.
- **Cost:** None. A rollout that is dropped later still leaves the mark.
- **Test:** `TestARejectedChangeOfCallerHeaderBarsNoNode` failed before the fix.
