# One shipment got a new ID after a rollback

- **Found by:** a tester, which is a model, in plain use of v0.9.0.
- **Cause:** A `Rest` counted as one member with its raw bytes, while the build that declared the field counted it by name.
- **Fix:** The managers describe the fields that a build lacks, so it reads them out of the `Rest` and counts them as declared ones. [The design](../plain-task-ids.md) has the options.
- **Test:** `TestTheFieldsInARestCountAsIfTheyWereDeclared`.
