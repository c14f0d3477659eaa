# An error's copy marshalled a copy of a locked value

- **Found by:** a model testing errors.
- **How it showed:** An error pointed to a busy account whose `MarshalText` takes its own mutex. The call hung.
- **Cause:** A pointer was followed under its target's mutex only if it led to a map. Otherwise the codec got a shallow copy, with the mutex as it was.
- **Fix:** A pointer that leads to a mutex is followed too. A type that marshals itself and has its lock elsewhere, such as in a nested struct or behind a
  pointer, is not copied, and its method runs on the original.
- **Cost:** The method of such a type waits for its lock, as it does in a result.
- **Test:** `TestAHeldMutexIsNotCopied` and `TestATypeThatHidesItsLockIsMarshalledInPlace` failed before the fix.
- **Within a struct:** A type that hides its lock was still copied without it if it lay, by value, in a struct that the error led to. That part of the copy is now
  filled by the type's methods, from the original. They run once the surrounding mutexes have been released, since they may take those too. So such a value is
  marshalled twice. `TestATypeThatHidesItsLockIsMarshalledInPlaceWithinAStruct` failed before that fix.
- **Later:** Self-marshalling values [ceased to be cloned](error-copy-adds-element-to-locked-list.md), and `TestAValueIsReadOnlyOnceItsMutexIsFree` replaced `TestAHeldMutexIsNotCopied`.
