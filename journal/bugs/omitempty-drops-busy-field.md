# `omitempty` left out a field that was being written

- **Found by:** a model reading the encoder of records, as a lead. It was shown on the encoder, and not on a cluster.
- **How it showed:** A shared value's methods took its lock, and a writer cleared and refilled it under that lock. It was stored as absent, with no error.
  If it stopped being blank during a write, that write failed with a malformed record.
- **Cause:** The encoder read the field's memory, without the lock, to see whether it was blank. It did so twice: to count the fields, and to write them.
- **Fix:** A field that holds a self-marshalling struct or array is left out only if its methods also give what they give for a new one. Each field is looked
  at once, and the count is filled in afterwards.
- **What is left:** If a type's zero value cannot be marshalled, or [its methods vary](omitted-sealed-field-reads-back-set.md), only its memory can show that it is blank. And memory is still read once the methods have
  given the blank answer, which the race detector can report. Either decision is right then.
- **Cost:** Such a field is marshalled even when it is blank, and a new one is marshalled once or twice beside it.
- **Test:** `TestAnOptionalFieldIsNotTakenForBlankWhileItIsWritten` and `TestAnOptionalFieldThatChangesMeanwhileLeavesARecordWhole` failed before the fix.
