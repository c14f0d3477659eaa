# An import refused records that held a removed field

- **Found by:** a tester, which is a model.
- **How it showed:** `export | jq | import --replace --ignore-field` failed for a struct with a `state.Rest`, though `Put` took the same value.
- **Cause:** The import edited the record as `Update` does, with an empty `Rest`.
- **Fix:** It replaces the whole value, as `Put` does. In a list, a map or a pointer, an ignored field goes into its struct's `Rest` if the record holds the same value.
- **Test:** `TestAnImportKeepsARemovedFieldAsPutDoes`.
