# An error's copy marshalled a copy of a locked value

- **Found by:** a model testing errors.
- **How it showed:** An error pointed to a busy account whose `MarshalText` takes its own mutex. The call hung.
- **Cause:** A pointer was followed under its target's mutex only if it led to a map. Otherwise the codec got a shallow copy, with the mutex as it was.
- **Fix:** A pointer that leads to a mutex is followed too. A type that marshals itself and has its lock elsewhere, such as in a nested struct or behind a
  pointer, is not copied, and its method runs on the original.
- **Cost:** The method of such a type waits for its lock, as it does in a result.
- **Test:** `TestAHeldMutexIsNotCopied` and `TestATypeThatHidesItsLockIsMarshalledInPlace` failed before the fix.
- **Notes:** A type that hides its lock is still copied without it if it lies, by value, in a struct that the error points to.
