# A request's only attempt was called a replay

- **Found by:** the trial in CI, once, on a crowded host. A machine was paused between its process's write of an answer and its reply. v0.9.0 has this bug.
- **Cause:** The gateway found the answer in the store, and sent it as it does any stored one, with `Placewell-Original-Version`. A client could conclude that someone else had used its key.
- **Fix:** An answer that the attempt itself has stored names its version as a first answer does.
- **Test:** `TestAnAnswerThatOnlyTheStoreHasIsNoReplayToItsOwnAttempt`.
