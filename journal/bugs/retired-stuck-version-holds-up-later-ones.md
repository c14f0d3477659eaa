# A stuck version that had been retired held up the next rollouts

- **Found by:** a model that ran the long audit, in "fails beside an old process". It fails in the same way at v0.6.0.
- **Cause:** A node counted as quiet, or closed, only up to its oldest version that was not. A retired process that never exits stays for another 90 s.
  Every rollout in that time waited for it again, 30 s for its work and then for its modules to close, though it had no lease and could not write.
- **Fix:** Nothing waits for the work or the closing of a version that gets no more leases.
- **Notes:** The audit gave one command 150 s for three things: the 141 s that the stuck version is allowed, the bad release, and its rollback.
  A rollback now takes two steps if the settings are at fault. So the deploy that meets the stuck version is now awaited by itself, with the same patience.
  The bad release still runs beside the stuck process.
- **Test:** `TestARetiredVersionThatIsStuckHoldsUpNoLaterOne`.
