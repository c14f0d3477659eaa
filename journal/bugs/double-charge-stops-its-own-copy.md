# Fixed: a release that charged twice stopped its own copy

- **Found by:** a tester, which is a model, before any release had it. A release updated one record twice for one order in ten. Those samples were listed as not tried, and it was cut to.
- **Cause:** Any stop threw the sample away, even if only the new copy had read its own write.
- **Fix:** A copy may see a write that equals what the record now holds. Otherwise a second change that only the new copy makes is a difference, and a mere read is not.
- **Tests:** `TestASecondChangeDiffersAndAReadOfTheFirstDoesNot`, `TestASecondChangeByOneOldCopyIsNoise`.
