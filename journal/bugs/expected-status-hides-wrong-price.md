# Fixed: an expected status hid a wrong price

- **Found by:** a tester, which is a model. With `--expect-change status`, a release that charged a tenth passed 305 samples.
- **Cause:** When statuses differed nothing else was compared, and the flag then removed the only field.
- **Fix:** The rest is left out only if the statuses are of different classes and no flag names `status`. See [the design](../true-trials.md).
- **Tests:** `TestAnotherStatusHidesNothingElse`.
