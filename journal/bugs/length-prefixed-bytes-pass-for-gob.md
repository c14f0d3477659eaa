# Strings with their lengths passed for gob, and an order for a map's

- **Found by:** a tester, which is a model. After a rollback, the old build dropped the zip code of an address in Kiel, and kept that of one in Rostock. The loss of an order was a known issue.
- **Cause:** The runtime guessed a format from the bytes, and then ignored a part of them. It also took a permutation for the same value.
- **Fix:** [Those guesses are gone.](../never-guess-bytes.md) A type whose bytes vary declares what it understands, and `deploy` names it.
- **Tests:** `TestBytesAreWrittenBackOnlyIfNoneIsLostOrMoved`, `TestAnOrderThatOnlyALaterBuildKeeps` and `TestAValueThatHoldsAMapIsNeverRefusedAtRandom`.
