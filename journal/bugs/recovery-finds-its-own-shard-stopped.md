# A recovery failed because its own shard had stopped

- **Found by:** the store's simulation, now and then.
- **How it showed:** `recover` from a survivor that had been cut off ended with "has stopped too", and named the shard that it was recovering.
- **Cause:** By reading, the survivor still led when it was told of a later commit, so its log ended with a stop. The recovery committed that, and took it for a loss that nobody had accepted.
- **Fix:** A recovery of a shard explains every stop of it that came before.
- **Cost:** None.
- **Test:** `TestARecoveryExplainsItsShardsEarlierStop`, which was seen to fail without the fix. `TestLayouts/seed=14` of the simulation showed it only when it was repeated.
