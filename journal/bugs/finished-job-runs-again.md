# A finished Job ran again after an outage

- **Found by:** a model checking clients' records against the promises.
- **How it showed:** The same replica repeated its job after each pause of the store or the managers, and logged a failure.
- **Cause:** A lost claim counted as a failure of the work.
- **Fix:** A replica remembers that the work returned nil before it was told to stop, and afterwards only takes the claim again.
- **Cost:** None.
- **Test:** `TestAFinishedJobOnlyTakesItsClaimAgain`.
