# Fixed: copies overloaded a small fleet without end

- **Found by:** a tester, which is a model. Up to half of the real requests failed, for as long as the deploy was left to run.
- **Cause:** The pace was at least 50 samples a second whatever each cost, and an overload stopped the copies' clock but not the copies.
- **Fix:** Copies get at most half of the busiest machine's idle CPU. An overload stops them, and not their clock. The case now tries 11 samples, and no request fails. See [the design](../true-trials.md).
- **Tests:** `TestCostlyCopiesKeepToTheSpareCPU`, `TestCopiesAreGivenAtMostHalfOfTheIdleCPU`, `TestAnOverloadStopsTheCopiesAndNotTheirTime`.
