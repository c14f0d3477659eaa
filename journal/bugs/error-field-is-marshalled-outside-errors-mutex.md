# An error's field was marshalled outside the error's mutex

- **Found by:** a model trying to break [an earlier fix](error-copies-locked-mutex.md).
- **How it showed:** A self-marshalling field had a map and a channel, and the error's mutex guarded it. The process ended with a concurrent map error.
- **Its kind:** A `WaitGroup` in place of the channel did the same. A type with its own mutex and a nested one was copied with the nested one held, so its
  method hung. And a type whose methods take a package-level mutex was copied without that, where v0.5.0 ran them on the original.
- **Cause:** The copy guessed a type's guard from whether it led to a channel or to anything of package sync. The first fix only left channels out.
- **Fix:** One rule, in `readerOf`. A value that needs its methods is copied only under a mutex that the copy holds for it: its own, if it has no other lock,
  or its holder's, if it shows none. In every other case its methods read the original, as they do in a result.
- **Not taken:** Always running the methods in place brings the first crash back. Running them under the error's mutex hangs a method that takes that mutex.
  Releasing it after a wait would turn a stall of the process into a crash.
- **Cost:** Such a value within a struct is marshalled twice. One whose methods take no lock, and whose map is being written under a lock outside the error,
  ends the process as in v0.5.0, where the copy had usually lost the field. Its type looks just like the one with a package-level mutex, which is correct Go.
- **What is left:** In an error that has a mutex, a type that shows no lock is copied under that one, even if its methods take another. That is a case of
  [the open bug](error-map-under-other-lock-still-crashes.md).
- **Test:** `TestASecondMutexThatIsHeldIsNotCopied`, `TestAFieldWithAWaitGroupIsCopiedUnderTheErrorsMutex` and `TestATypeThatShowsNoLockIsMarshalledInPlace`
  failed before the fix. The holder in `TestAFieldWithAChannelIsCopiedUnderTheErrorsMutex` had no mutex, against the test's name, and now has one.
