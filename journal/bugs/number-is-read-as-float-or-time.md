# A stored integer was read as a float or a time

- **Found by:** a model asking what guards a record once it no longer names its type.
- **How it showed:** Under managers that did not know a table's fields, 250 cents read as 250.0 dollars, and milliseconds as a time in the year 33658.
- **Cause:** The CBOR library converts any number to a float or a time.
- **Fix:** The table decodes those itself, and only from what it writes for them.
- **Test:** `TestANumberIsNeverReadAsAnotherKindOfValue`.
