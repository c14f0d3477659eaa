# After its node was killed, a process died at its first log line

- **Found by:** a model testing the fixes for limited modules.
- **How it showed:** A `Close` that logged a line and then flushed a buffer flushed nothing, although the manual gives it 2 s.
- **Cause:** A process's log is a pipe to its node, and Go ends a program whose standard output or error is a broken pipe. Only the `placewell` command guarded
  against that.
- **Fix:** A process under a node asks for SIGPIPE too, so the write fails instead.
- **Cost:** None. Those last lines are lost.
- **Test:** `TestUnderANodeItOutlivesTheReaderOfItsLog`.
