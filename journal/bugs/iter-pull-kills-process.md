# `iter.Pull` killed the process

- **Found by:** a model testing as a programmer.
- **How it showed:** A handler that pulled from an iterator between calls crashed its process with a fatal error.
- **Cause:** A sampled run was locked to its thread, and Go ties an iterator to the lock that it was made under.
- **Fix:** A binary that links Go's coroutines is metered without locks. It counts only stretches that end on their own thread, and takes the least of
  the last three samples.
- **Not taken:** Metering every program so would charge a waiting handler for other requests, and worsen placement where the lock does no harm.
- **Cost:** Such a program's CPU figures are rougher, and may be too low for methods that wait.
- **Test:** `TestAMeteredRunMayPullFromAnyIterator`.
