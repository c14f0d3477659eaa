# A process just over the size for replacement was never replaced

- **Found by:** a model that read the code, and then a test.
- **Cause:** A process reported its growth again only after another 5%. The size for replacement lies 3% or 48 MiB below the memory limit.
  So from about 1 GiB of growth, a process could stop growing beyond its limit, and stay there with the collector working flat out.
- **Fix:** A rise of 8 MiB is reported too, once it has lasted for 10 s and two collections. Near the limit those come quickly.
- **An option that lost:** Smaller steps. Each step forces two collections, so the noise of a large heap would have forced many. That was not measured.
- **Notes:** The managers take a later, higher report for memory that is still growing. So a process that levels off just over that size is now more often replaced without a pause.
- **Test:** `TestARiseOfLessThanAStepIsReportedIfItStays`.
