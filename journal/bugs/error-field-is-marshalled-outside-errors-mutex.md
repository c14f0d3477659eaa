# Open in part: an error's field was marshalled outside the error's mutex

- **Found by:** a model trying to break [an earlier fix](error-copies-locked-mutex.md).
- **How it showed:** A self-marshalling field had a map and a channel, and the error's mutex guarded it. The process ended with a concurrent map error.
- **Cause:** The channel was taken for a lock, so the field was left to its method, which runs after the error's mutex has been released.
- **Fix:** In an error, a channel does not count as a lock, and such a field is copied under the error's mutex.
- **Cost:** A type that does use a channel as its lock is copied without it.
- **Test:** `TestAFieldWithAChannelIsCopiedUnderTheErrorsMutex` failed before the fix.
- **What is left:** Any type of package sync still counts as a lock, even a `WaitGroup`. And a type with both its own mutex and a nested one is copied with the
  nested one as it is, so its method can hang (`TestASecondMutexThatIsHeldIsNotCopied`, an expected failure). There was no time for either.
