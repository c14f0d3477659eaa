# `omitempty` left out an enum's name

- **Found by:** a model testing the core. An invoice of 100 EUR read as 100 DKK, after a build put a new constant first.
- **Cause:** An optional field whose memory was zero was left out, though its methods would have written a name.
- **Fix:** A field that holds any value with marshalling methods is left out only if those cannot store the zero, or would read it back as something else.
- **Cost:** Such records are a few bytes longer, and a write marshals and reads the zero once for each such field. A record that v0.7.0 wrote has no name to recover, until it is written again.
- **Test:** `TestAnOptionalZeroIsStoredByItsMethods`.
