# A write of another field dropped what a later build had added to a trusted type

- **Found by:** a tester, which is a model. A later build added a zip code to a gob type with `TrustMethods`. After a rollback, counting a visit dropped it from 20 of 20 records.
- **Cause:** The fix for [a rotated key](put-after-rollback-keeps-old-bytes.md) stored a trusted value anew in every write, and `deploy` advised that option for gob.
- **Fix:** Such an `Update` keeps the stored bytes, and a `Put` is refused if anything shows that they may hold more: see [the rule](../trusted-bytes.md). `deploy` advises only `Understands`.
- **Test:** `TestAnUnchangedTrustedValueKeepsWhatALaterBuildAdded`, the others in its file, and `TestOnlyTrustedMethodsDropBytes`, which is as strict again as it was.
