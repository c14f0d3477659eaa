# An import refused what export had printed

- **Found by:** a tester, which is a model.
- **How it showed:** A value whose methods for CBOR wrote a tag, inner bytes or numbers as keys could not be loaded.
- **Cause:** No spelling stood for those items.
- **Fix:** Any item can be spelled `{"$cbor": base64}`, and the export does that wherever plain JSON would change it.
- **Test:** `TestAnExportDeterminesTheStoredBytes`.
