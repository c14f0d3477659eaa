# A commit spoilt a value that encrypts itself

- **Found by:** a tester, which is a model. A transaction called a module in another process, which put over a record. The write was confirmed and read back as garbage, or failed every time.
- **Cause:** A deferred `Put` that finds a record is made again by whichever process commits. That decoded and encoded the value without the module's key.
- **Fix:** A `Put` to [a table with code of its own](../where-a-tables-code-runs.md) is never deferred.
- **Test:** `TestAPutOfAValueThatMarshalsItselfIsMadeByItsOwnProcess`.
