# Fixed: copies read values that were 16 s old

- **Found by:** a tester, which is a model. Copies read users as still allowed 16 s after their revocations.
- **Cause:** Age was checked once, from the request's end to its first copy.
- **Fix:** Each value of a snapshot has a date, which is checked whenever a copy is given it. What the request replaced dates from its arrival. Each round takes a new snapshot. See [the design](../true-trials.md).
- **Tests:** `TestACopyIsGivenNothingThatIsTooOld`.
