# A zero optional field that caches its encoding read back as set

- **Found by:** a model trying to break [the fix for a sealed field](omitted-sealed-field-reads-back-set.md).
- **How it showed:** An absent PIN, whose `MarshalBinary` remembers its sealed bytes, read back as present and empty. v0.5.0 was right.
- **Cause:** Its memory was looked at only after its method had filled the cache.
- **Fix:** If two new values are encoded differently, the field's memory decides before its method runs.
- **Cost:** One more marshalling for each optional field that holds a self-marshalling struct or array. That was not timed.
- **Test:** `TestABlankOptionalFieldThatCachesItsEncodingStaysBlank` failed before the fix.
