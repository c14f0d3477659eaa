# Fixed: a new stored field was taken for a second write

- **Found by:** a tester, which is a model, before any release had it. A handler put an order and then updated it. A release that only added a field was dropped with `write:orders.(twice)`.
- **Cause:** A copy is told its own write only if the real record has the same bytes. So only the new copy was stopped, though all three made the same calls.
- **Fix:** A second change differs only if the new copy made more writing calls for that record than the old ones. An `Update` that changes nothing counts as a read. The report says "which the old version does not" only if that is so.
- **Test:** `TestASecondChangeDiffersAndAReadOfTheFirstDoesNot`.
