# A conversion of another field made every read of an index fail

- **Found by:** a model using the product as a new user would.
- **How it showed:** The dry run passed. From the cut, each read of the index failed until it had been filled again, and a rollback had to fill it once more.
- **Cause:** The table's number is part of an index's definition unless it has `state.SameSince`, and no check of a deploy objected.
- **Fix:** A deploy needs `--allow-breaking` if a serving index ends and an unfilled one by the same field takes its place. That also covers a changed order, and methods with no `StableMethods`. The error says what to declare.
- **Option that lost:** To fill the new index before the cut, the old version would have to write its entries, and that lacks the conversion.
- **Test:** `TestADeployThatWouldLeaveAnIndexUnreadableNeedsConsent`. The tests that refill an index on purpose now give the consent, and check the same.
