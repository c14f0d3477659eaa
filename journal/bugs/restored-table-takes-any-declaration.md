# A restored table took a declaration with the wrong types, and then refused the right one

- **Found by:** a model that tried it on a real cluster.
- **How it showed:** A build that declared a string field of the copy as an int was deployed. The next, which had it right, was refused.
- **Cause:** A record names its schema but not its fields, and the new name had no history.
- **Fix:** The copy gets the history that its source had in the backup, apart from its expiry.
- **Test:** `TestACopiedTableKeepsTheFieldsOfItsSourceAndDoesNotExpire`.
