# A zero optional field that encrypts itself read back as set

- **Found by:** a model trying to break [the fix for a busy field](omitempty-drops-busy-field.md).
- **How it showed:** An absent PIN with `omitzero` read back as present and empty.
- **Cause:** This was a regression from that fix. A field was left out only if its encoding equalled a remembered one, which never holds with a nonce.
- **Fix:** A new value is encoded before and after the field. If those differ, the methods vary, and the field's memory decides as in v0.5.0. Nothing is
  remembered, since a time or a rotated key would outdate it.
- **Cost:** Up to two more marshallings for each optional field that holds a self-marshalling struct or array.
- **Test:** `TestABlankOptionalFieldWhoseMethodsVaryStaysBlank` failed before the fix.
