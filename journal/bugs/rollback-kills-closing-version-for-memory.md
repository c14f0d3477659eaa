# A rollback killed a closing version for its memory

- **Found by:** the model that fixed [a like bug](rollback-refuses-writes-of-close.md), by reading. The manual admitted it.
- **Cause:** On a machine with no memory for a third version, an old one was killed after 12 s, although its modules had been promised 90 s to write.
- **Fix:** The node hurries a version only once the managers have ended its lease. For a build that was judged bad, that is as soon as before.
- **Cost:** On such a machine, a slow `Close` of a good build delays a rollback by up to 100 s.
- **Test:** `TestAVersionIsKilledForItsMemoryOnlyOnceItsTimeToWriteIsOver`.
