# A small backlog became the usual load sooner than the manual said

- **Found by:** a model trying to break the fixes.
- **How it showed:** A process with 100 open requests of 3 MiB each was replaced after 20 s, where the manual said minutes. No request failed, and it was really
  over its limit.
- **Cause:** The usual count of goroutines rises by about one a second, so the time depends on the size of the backlog.
- **Fix:** Only the manual's sentence, which was new in this release, changed. The tester's script still fails.
- **Test:** None.
