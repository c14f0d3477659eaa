# An error with a guarded map crashed the process

- **Found by:** a model testing calls.
- **How it showed:** Copying the error read its map while other goroutines added to it under its mutex.
- **Cause:** The mutex was skipped, and not held.
- **Fix:** The fields are cloned under the error's own mutexes. Maps under other locks were [fixed later](error-with-nested-guarded-map-crashes.md).
- **Cost:** Returning an error whose mutex is held takes 50 ms.
- **Test:** `TestAnErrorIsReadUnderItsOwnMutex`.
