# Restored records of an older schema revived an erased field

- **Found by:** a model testing the operator's tools.
- **How it showed:** A table was converted, a field was erased, and the store was restored to before the conversion. A build with the conversion read the erased value in 100 of 100 records.
- **Cause:** An erasure names one schema number, and the restored records had another.
- **Fix:** While such records exist, a build that declares the erased field is refused, and is told to leave it out.
- **Not taken:** Erasing the same name in the older schema is a guess. The conversion may rename the field, or move a field of that name to another that must be kept.
- **Cost:** After such a restore, the operator may need a new build.
- **Test:** `TestRestoredRecordsOfAnEarlierSchemaReviveNoErasedField`.
