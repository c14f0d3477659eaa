# A rollback revived a map's default entries

- **Found by:** a model trying to break the fixes.
- **How it showed:** A default key that both settings files had replaced served again after a rollback.
- **Cause:** Carrying settings wrote a map in braces under a header, which adds to the defaults.
- **Fix:** The carried file keeps each such map in braces.
- **Cost:** None.
- **Test:** `TestARollbackKeepsAMapInItsBraces`.
- **Notes:** Two fixes of this release, each right alone, caused it together.
