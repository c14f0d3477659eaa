# `backup verify` failed on a sound backup that was being pruned

- **Found by:** a model that read the code.
- **How it showed:** It reported a missing object, or a gap in log that was half deleted.
- **Cause:** It required every object of its first listing.
- **Fix:** It lists the chain again when an object is missing, and looks for gaps only from the oldest base on.
- **Test:** `TestVerifyingDoesNotTakePruningForDamage`.
