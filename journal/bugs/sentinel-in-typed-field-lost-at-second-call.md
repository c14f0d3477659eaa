# A sentinel in a field of a concrete type stopped matching at the second call

- **Found by:** a model trying to break [the fix for fresh errors](fresh-error-matches-sentinel.md).
- **How it showed:** A method took a sentinel from a `*Code` field of a call's error and returned it. Its caller's `errors.Is` was false.
- **Cause:** Only a copy of a whole error remembered the variables that held its original.
- **Fix:** Every pointer within an error carries them, and each copy of its target remembers them.
- **Test:** `TestASentinelInATypedFieldMatchesAfterAnotherCall`.
