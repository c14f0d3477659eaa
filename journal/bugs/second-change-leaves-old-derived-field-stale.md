# After a second change, a write did not reach a field that `down` derives

- **Found by:** a model testing schema changes on a real cluster.
- **How it showed:** The third build lifted a block, and the first still read the account as blocked. v0.5.0 was right.
- **Cause:** `refresh` had brought the middle form up to date. The way down did so again, when the form's base no longer matched it.
- **Fix:** A refreshed form is used as it is.
- **Test:** `TestAWriteReachesAFieldThatTheSecondDownDerives`.
