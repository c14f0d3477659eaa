# The Go client's renewed patience outlasted a short `--keep-keys`

- **Found by:** a model trying to break [the renewal](long-first-attempt-is-not-retried.md).
- **How it showed:** With `--keep-keys 2m`, a proxy said 504 after 170 s. The client retried with the expired key, and one `Post` made two orders.
- **Cause:** The renewal allowed a retry for three minutes, where the manual of v0.5.0 asked only for a retention well above one.
- **Fix:** The renewal ends 90 s after the first attempt. That still covers a proxy that gives up after a minute.
- **Not taken:** A least value for the flag would keep such a node from starting after its upgrade.
- **Cost:** A first attempt that is cut off after 90 s or more is `unknown`, as in v0.5.0, unless `Patience` is longer.
- **Test:** `TestAFirstAttemptThatIsCutAfterAMinuteIsRetried`. Its row for a cut after 90 s failed before the fix. Its row that required a retry after two
  minutes required this bug, and now has 80 s. Another model [has reviewed](../changed-tests.md) that change.
