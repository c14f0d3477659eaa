# A deploy with `--config` joined one that would take other settings

- **Found by:** a model testing placement and rollouts on a real cluster.
- **How it showed:** A deploy without `--config` was queued, and then repeated with it. The repeat exited 0, and a revoked key served.
- **Cause:** The repeat was matched against the queued rollout's provisional settings, which its turn replaced.
- **Fix:** A deploy that names its settings never joins a rollout whose settings are pending. It starts a version of its own, or is refused if it gave
  the same `--id`.
- **Cost:** One more version in that case.
- **Test:** `TestNamedSettingsRepeatOnlyARolloutThatHasThem`.
