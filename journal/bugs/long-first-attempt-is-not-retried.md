# The Go client did not retry a first attempt that broke after a minute

- **Found by:** a model reading the client.
- **How it showed:** A proxy answered 504 after 60 s, while the request ran on. The client reported `unknown`, although it promises to wait for a running key.
- **Cause:** The minute of patience counted from the first attempt, which had used all of it.
- **Fix:** With the default patience, the minute starts again when a keyed request first loses its answer. It ends within three minutes of the first attempt.
- **Cost:** Such a request takes up to a minute longer to fail. With the default patience, `--keep-keys` must be well over three minutes, where one was enough.
- **Test:** `TestAFirstAttemptThatIsCutAfterAMinuteIsRetried` failed before the fix.
- **Notes:** A renewal without a bound was rejected. A connection can hang for longer than a key is kept, and the retry would then run again.
  So a proxy that waits for three minutes or more still needs a longer `Patience`, as the manual says.
