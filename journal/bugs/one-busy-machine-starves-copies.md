# Fixed: one busy machine starved the copies

- **Found by:** a tester, which is a model, before any release had it. A job kept one of two machines busy. A cheap route got 10 to 27 samples, and a wrong charge passed.
- **Cause:** The busiest machine's idle CPU was shared with routes that had no traffic, and the limit held after a copy had differed.
- **Fix:** Only routes with traffic share it. A machine counts as at least 10% idle, and as 50% once a difference has repeated.
- **Tests:** `TestOneBusyMachineDoesNotStarveACheapRoute`.
