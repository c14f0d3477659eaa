# An error with a nested guarded map crashed its process

- **Found by:** a model trying to break the fixes.
- **How it showed:** The process died of a concurrent map iteration when the map lay behind an `any` or a pointer.
- **Cause:** The copy that is made under the error's lock did not go through either.
- **Fix:** It goes through interfaces. A map behind a pointer is still open.
- **Cost:** None.
- **Test:** `TestMapsWithinAGuardedMapAreCopiedUnderItsLock`, an expected failure for the pointer.
