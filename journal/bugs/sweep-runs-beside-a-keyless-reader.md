# A sweep ran beside a module that only read its table, and had no key

- **Found by:** a tester, which is a model. A module asked once whether a key exists. The sweep of a conversion then ran in its process, and spoilt the encrypted field of 20 of 20 records.
- **Cause:** Any read counted as proof that its module can run the table's code, but a reader need not look at what that gives it.
- **Fix:** Only a write counts, or a read in a `Check`, by which the program says so. Having the sweep keep each unchanged value's bytes was the other choice. It would not have helped an index, an import or a conversion that looks at the value, and would have stopped a sweep from moving records to a new format.
- **Test:** `TestOnlyAWriteOrACheckShowsThatAModuleCanRunATablesCode`.
