# The Go client did not retry a first attempt that broke after a minute

- **Found by:** a model reading the client.
- **How it showed:** A proxy answered 504 after 60 s, while the request ran on. The client reported `unknown`, although it promises to wait for a running key.
- **Cause:** The minute of patience counted from the first attempt, which had used all of it.
- **Fix:** With the default patience, the minute starts again when a keyed request first loses its answer. It ends within 90 s of the first attempt.
- **Cost:** Such a request takes up to 30 s longer to fail. The bound was three minutes at first, which [outlasted a short retention](renewed-patience-outlasts-short-keep-keys.md).
- **Test:** `TestAFirstAttemptThatIsCutAfterAMinuteIsRetried` failed before the fix.
- **Notes:** A renewal without a bound was rejected. A connection can hang for longer than a key is kept, and the retry would then run again.
  So a proxy that waits for 90 s or more still needs a longer `Patience`, as the manual says.
