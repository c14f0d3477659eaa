# An error's busy mutex was never taken

- **Found by:** a model reading the copy of errors, as a lead.
- **How it showed:** Eight goroutines each held an error's mutex for 2 ms at a time. The copy did not get it in 3,000 turns, so with the usual patience it
  read the error unlocked.
- **Cause:** It called `TryLock` in a loop. Once a waiter has waited for 1 ms, Go hands the mutex from each waiter to the next, and `TryLock` always fails.
  Likewise, readers kept it from a `sync.RWMutex`. For structs in a list, it tried the mutex of a shallow copy, which guards nothing, and a
  `MarshalText` that locks such a copy would wait for ever.
- **Fix:** A goroutine queues for the mutex, and unlocks it at once if the copy has given up by then. An `RWMutex` is taken for reading. A list's elements
  are read from the original.
- **Cost:** A mutex that is never unlocked keeps one goroutine for each copy. Inside `testing/synctest`, time stands still while a copy waits.
- **Test:** `TestAnErrorWaitsItsTurnAtAMutexThatIsNeverFree`, `TestEachOfManyBusyMutexesIsWaitedFor` and `TestAHeldMutexIsNotCopied` failed before
  the fix. The two tests of
  cycle_test.go could no longer use synctest, so they became three that count the waits.
- **Notes:** `TestAnErrorIsReadUnderItsOwnMutex` keeps its patience of an hour. With 50 ms it accepted a lost map, and with the hour it accepts only the whole
  one. Going back would make it assert speed: after 50 ms the copy reads without the mutex, so a writer that a busy machine pauses would be reported as
  a race. `TestAnErrorWhoseMutexStaysHeldArrivesWhole` runs with the real patience.
- **Later:** Self-marshalling values [ceased to be cloned](error-copy-adds-element-to-locked-list.md), and `TestAValueIsReadOnlyOnceItsMutexIsFree` replaced `TestAHeldMutexIsNotCopied`.
