# A position-independent build confused sentinels

- **Found by:** a model trying to break the fixes.
- **How it showed:** With `-buildmode=pie`, `errors.Is` matched another sentinel with the same text.
- **Cause:** The code assumed that the heap lies above the binary.
- **Fix:** The heap may lie on either side of it.
- **Cost:** None.
- **Test:** `TestTheHeapMayLieBelowTheBinary`.
