# Deleting a `down` ended a rollback window without consent

- **Found by:** a model testing schema changes on a real cluster.
- **How it showed:** A build with `From(up, nil)` replaced one with `From(up, down)` within the hour. The removed field was swept at once, and
  `rollback 1` was rejected.
- **Cause:** The check for breaking changes looked only at versions that still ran.
- **Fix:** It also looks at each version that can still be rolled back to.
- **Cost:** Such a deploy needs `--allow-breaking`.
- **Test:** `TestEndingARollbackWindowNeedsConsent`. Without the rule, `TestNoFieldIsLostOverRandomChainsOfSchemas` fails 18 of 1,000 chains.
