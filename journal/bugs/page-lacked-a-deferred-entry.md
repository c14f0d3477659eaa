# A page that had waited for a transaction lacked a record that it added

- **Found by:** `TestAReadWaitsForAnOpenTransactionAndSeesItWhole`, half an hour after the change, whose author had not run the tests of `state`. No release had it.
- **How it showed:** A transaction moved one record and added another. A reader waited for the first, and then listed it without the second. The manual allows that, since a page is no snapshot, but it had not happened in this order before.
- **Cause:** [Entries now go with the commit](../ordinary-program.md#entries-go-with-the-commit), so the new one was not there yet when the reader took its range.
- **Fix:** A shard says if it has left out a locked record, and the reader then takes the range once more. A reader that waits for a record on another shard is not told, and may still list such a page.
- **Test:** The same one, unchanged.
