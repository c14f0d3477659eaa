# An error's field was marshalled outside the error's mutex

- **Found by:** a model trying to break [an earlier fix](error-copies-locked-mutex.md).
- **How it showed:** A self-marshalling field had a map and a channel, and the error's mutex guarded it. The process ended with a concurrent map error.
- **Its kind:** A `WaitGroup` in place of the channel did the same. A type with its own mutex and a nested one was copied with the nested one held, so its
  method hung. And a type whose methods take a package-level mutex was copied without that, where v0.5.0 ran them on the original.
- **Cause:** The copy guessed a type's guard from whether it led to a channel or to anything of package sync. The first fix only left channels out.
- **Fix:** A value that needs its methods is read only by them, on the original. If it shows no lock, they run under the error's mutex. At first some
  such values were still copied before they were marshalled, which [gave wrong answers](error-copy-adds-element-to-locked-list.md).
- **Cost:** Such a value within a struct is marshalled twice. One whose methods take no lock, and whose map is being written under a lock outside the error,
  ends the process as in v0.5.0, where the copy had usually lost the field. Its type looks just like the one with a package-level mutex, which is correct Go.
- **Test:** `TestASecondMutexThatIsHeldIsNotCopied`, `TestAFieldWithAWaitGroupIsCopiedUnderTheErrorsMutex` and `TestATypeThatShowsNoLockIsMarshalledInPlace`
  failed before the fix. The holder in `TestAFieldWithAChannelIsCopiedUnderTheErrorsMutex` had no mutex, against the test's name, and now has one.
