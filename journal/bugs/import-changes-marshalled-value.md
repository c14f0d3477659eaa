# An export and an import changed a value that marshals itself

- **Found by:** a tester, which is a model.
- **How it showed:** In a `map[string]any` with methods for CBOR, the float 20.0 became an integer, and three bytes became the text `AQID`.
- **Cause:** The export printed those alike. The import guessed, and checked its guess by exporting again.
- **Fix:** Such a value is spelled exactly, and a line from an earlier export is refused if its type could read it in two ways. See [the design](../import-and-export.md).
- **Test:** `TestAnExportDeterminesTheStoredBytes` and `TestALineOfAnEarlierExportLoadsUnlessItIsAmbiguous`.
