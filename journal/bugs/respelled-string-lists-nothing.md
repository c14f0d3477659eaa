# A string that its methods respell listed an empty group

- **Found by:** a model trying to break the fixes of indexes.
- **How it showed:** A type wrote "Bombay" as "Mumbai". `List("Bombay")` gave none of the 20 records, and no error.
- **Cause:** A respelled value had a group of its own, but an entry comes from the record as it reads back.
- **Fix:** Such a value has the group of the string that it is written as.
- **Cost:** None.
- **Test:** `TestStringsThatAreWrittenAlikeShareAGroup`.
