# A process that swelled by 400 MiB was not replaced

- **Found by:** `TestSickProcessesAreReplaced`, which gave up waiting in one run of two. That run's logs were not kept.
- **Cause:** A process never reports a rise of under 8 MiB, and its node compared the report with the limit as if it were exact. The test's limit is 400 MiB,
  and its process ended at 402 in both of two later runs, which passed. If its last report on the way is from 394 to 400, it stays for good.
- **Wrong guesses:** That handing memory to a version in steps had hidden the growth, and then that the allowance for calls in flight had.
- **Fix:** The node adds what a report may lack. The test is unchanged.
- **Cost:** A process may be replaced up to 8 MiB early.
- **An option that lost:** Reporting any lasting rise. The managers take a higher report for memory that is still growing, so noise would have ended the pauses between restarts.
- **Test:** `TestAProcessThatMayBeOverItsMemoryIsReplaced`.
