# An error with a guarded map crashed the process

- **Found by:** a model testing calls.
- **How it showed:** Copying the error read its map while other goroutines added to it under its mutex.
- **Cause:** The mutex was skipped, and not held.
- **Fix:** The fields are cloned under the error's own mutexes. If one stays locked for 50 ms, the fields with maps are lost.
- **What is left:** A map that some other lock guards cannot be copied safely, and the manual says not to return one.
- **Cost:** Returning an error whose mutex is held takes 50 ms.
- **Test:** `TestAnErrorIsReadUnderItsOwnMutex`.
