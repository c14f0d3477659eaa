# A reused `--id` reported success for settings that never served

- **Found by:** a model testing placement and rollouts on a real cluster.
- **How it showed:** After a rollback, a pipeline repeated its `--id` with mended settings, and was told that its version stood.
- **Cause:** Settings that the managers no longer kept were taken to be equal.
- **Fix:** The case already passed, because a rolled-back build is now kept. The same mistake remained for builds that are too old to keep, and such a
  repeat is now refused.
- **Cost:** A repeat of a very old id with `--config` fails.
- **Test:** `TestNamedSettingsRepeatOnlyARolloutThatHasThem`.
