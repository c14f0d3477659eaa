# Braces kept the defaults below a key that is not text

- **Found by:** a model trying to break the fixes.
- **How it showed:** `1 = {autumn = 5}` in a `map[int]map[string]int` was merged with its default. So was a map held in an `any`.
- **Cause:** The code that drops defaults entered only maps with string keys, and no interface.
- **Fix:** It reads a key with the decoder that reads the file, and enters interfaces. A table that a dotted key makes within braces is given whole too,
  which is how a rollback writes it.
- **Cost:** None.
- **Test:** `TestBracesReplaceAMapWhereverItLies` failed before the fix.
